# `export` omitted messages and halves of handlers

A model testing the operator's commands exported a world while one object had a backlog of 10,000 sends. The command exited with
0, and 171 of them arrived after the import. Another export held the first turn of a handler that slept for 5 ms.

## Cause

The command inferred that the cut had no open work from the shards' status before and after it. That status counted only the
messages in outboxes, not those within a shard. The inference also assumed that every suspension sends a message, and `ctx.sleep`
sends none.

## Fix

Each shard now tests the very state that it captures, and refuses the capture if that has an object with open work, an unconsumed
message or a message in an outbox. The command tries again until its delay of new work ends.

## Cost

An export of a world with a backlog fails, as documented, instead of succeeding. Two messages between nodes have one more field
each.

## Test

`SettledCutTest`.
