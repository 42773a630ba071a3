# Rehearsing the operations manual

A manual that nobody has run is a guess. `deploy/rehearse.sh` runs its procedures with the same commands and environment
variables, on 3 store and 2 worker processes with TLS. It took 101 s on 2 vCPUs, so it is not part of `bin/test`. It runs
no load and no systemd; the units have not been started by a service manager.

Every procedure gave the expected data on the first run. Reading the output found two other things:

- After the lost majority, `cluster status` listed five replicas per shard. The node registry keeps a dead store node's
  entry so that it shows as down, and nothing ever deleted it. The control leader now drops a store node that is down and
  no longer among the members that the store announces. `cluster up` had the same kind of fault: it would have restarted
  a removed node, so `node remove` now also deletes it from the local settings.
- A worker that gets SIGTERM while the store has no quorum can wait the full 20 s drain timeout, because it cannot
  release its objects. This is left as it is: the same wait lets a drain outlast an election.
