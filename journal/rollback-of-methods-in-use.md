# `rollback` removed methods that were in use

A model reading the release checks noted that `rollback` removes a method that a timer or a suspended handler needs. The timer
then becomes a dead letter, and the handler fails halfway.

## Cause

So that a release with a new type can be rolled back, `rollback` skipped all checks of removals.

## Fix

It skips only the check of removed types. `dev` had the same bug. It was left out at first, because it has no `--force`, and a
timer loop blocks every save that renames its method. `deploy --force` works beside `dev`, so `dev` now makes the check too. It also
reads the active release before it reports that the scripts match it, because that command may have replaced it.

No deployment checked queued messages either, which then became dead letters. A deployment that removes a method now makes each
leader take a checkpoint, and search its messages and outboxes in pages, off the sequencer. Shards are searched twice, because a
message can move from an outbox to a shard that was searched earlier.

## Cost

Such a rollback needs `handlers cancel` first, or `--force`. Such a save under `dev` needs `deploy --force`. So does
the removal of a method that the world keeps sending. The search reads the whole backlog.

## Test

`RepairClusterTest.rollbackRefusesToRemoveMethodOfPendingTimer` and `deployRefusesToRemoveMethodOfQueuedMessage`,
`MessageSearchTest` and `DevClusterTest`.
