# `rollback` removed methods that were in use

A model reading the release checks noted that `rollback` removes a method that a timer or a suspended handler needs. The timer
then becomes a dead letter, and the handler fails halfway.

## Cause

So that a release with a new type can be rolled back, `rollback` skipped all checks of removals.

## Fix

It skips only the check of removed types. `dev` had the same bug. It was left out at first, because it has no `--force`, and a
timer loop blocks every save that renames its method. `deploy --force` works beside `dev`, so `dev` now makes the check too. It also
reads the active release before it reports that the scripts match it, because that command may have replaced it.

No deployment checks queued messages. The store does not decode them, so that needs a scan of each shard's backlog by a worker.

## Cost

Such a rollback needs `handlers cancel` first, or `--force`. Such a save under `dev` needs `deploy --force`.

## Test

`RepairClusterTest.rollbackRefusesToRemoveMethodOfPendingTimer` and `DevClusterTest`. `deployRefusesToRemoveMethodOfQueuedMessage` is expected to fail.
