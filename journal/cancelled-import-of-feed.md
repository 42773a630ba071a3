# After `import --cancel`, a consumer deleted all its rows

A model testing the operator's commands killed and cancelled the import of an export while a feed's consumer was connected. The
consumer got `onRestore` from offset 0.

## Cause

The import had already raised the restore ID. The cancellation released the feed's ID, the consumer's claim created an empty feed,
and that reported every entry as undone.

## Fix

A cancellation keeps feeds reserved, as it does holders, and names them. Raising the restore ID only at the end was rejected:
entries that were published before that would hide where the export ends.

A model reading this fix noticed that it still released the segments of such a feed, so its consumers would pass over their entries. A
segment now stays reserved if its queue exists or stays reserved.

## Cost

Entries for such a feed wait until its line is imported, as do the readers of a reserved segment.

## Test

`RepairClusterTest.cancelledImportKeepsItsFeedReserved`.
