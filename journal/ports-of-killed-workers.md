# Tokens and the ports of killed workers

A model reading the journal listed an open finding: another program that binds the port of a worker that `bench`, `demo` or
`chaos` has killed gets the admin token. Another model reproduced it with `bench` of 0.3.0: it killed a worker, listened on its port and got an admin token.

## Cause

Most of it had been fixed since: `demo` and `chaos` keep their workers' ports bound, and `bench` removes a worker's URL before it
kills it. Two gaps remained. A worker that `chaos` adds during a run had no reservation, and `bench` had none at all, so it was
exposed if a worker died by itself.

## Fix

A cluster with reservations also reserves the port of each added worker, and `bench` reserves the ports of the workers that it
starts.

## Cost

One socket per worker in the tool's process. Workers that were running before `bench` began, or that belong to another
installation, are protected only by the removal of their URLs.

## Test

`WorkerPortsTest` and `BenchPortsClusterTest`.
