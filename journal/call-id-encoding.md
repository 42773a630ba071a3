# `leasehold call` changed non-ASCII call IDs

A model testing the core retried the call `order-josé-17` with `leasehold call --call-id`, and it ran twice. Two calls whose IDs
differed only in an umlaut ran once.

## Cause

The JDK's HTTP client writes the characters U+0080 to U+00FF of a header as `?`, refuses higher ones, and trims spaces.

## Fix

The command sends such an ID percent-encoded, in the header `Leasehold-Call-Id`. Decoding `Idempotency-Key` instead would have changed
the meaning of existing IDs with a `%`. Refusing such IDs would have left calls that the command cannot retry.

## Cost

The HTTP API has one more header. A worker of an earlier version ignores it, so the command must not be newer than the cluster.

## Test

`RepairClusterTest.callKeepsEveryCharacterOfItsId`.
