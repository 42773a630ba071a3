# A call created an object ahead of a stalled import

A model testing the operator's commands stalled `import` for 8 s while it checked its file. A waiting call then created a player of
that file, and the command reported that the player had already existed.

## Cause

Shards end an import's hold on new objects after 6 s without a renewal, so that a killed command cannot stop the world. Only the
command renewed it, so a stall looked like a kill. A first fix only made the command notice the gap and fail.

## Fix

The kernel closes the connections of a killed process, and keeps those of a paused one. The command therefore keeps a request open at
up to three workers, and each renews the hold until that connection closes. A renewal no longer begins a hold, so the shards report an
expiry, and the command does not estimate it with its clock.

A lost host cannot be told from a partition. TCP keepalive closes its connections after 30 s. A command that returns after that fails
before it writes an object.

## Cost

A command that is suspended during its check delays all creations until it is resumed or killed. A lost host delays them for 36 s
instead of 6 s, and behind a proxy until that closes the connection.

## Test

`RepairClusterTest.stalledImportStillCreatesTheObjectOfItsLine` and `importFailsIfAnObjectWasCreatedWhileItsPhaseHadExpired`.
