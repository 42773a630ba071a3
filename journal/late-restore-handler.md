# A late `onRestore` deleted feed entries

A model testing the clients ran two processes of one feed group after a restore. The first lost its connection while it claimed
the restore's notice. The second handled the notice and stored three new entries. The first then reconnected, ran `onRestore` and
deleted them, and they never came again.

## Cause

The notice is delivered at least once, but handling it is not idempotent once later entries are stored. The feed ignored an
acknowledgement that matched no claim.

## Fix

Each handling of a notice now sets the group back to the notice's offset. The feed learns of one from its acknowledgement, or, if
the process dies first, from one more copy of that restore in `handledRestores`. The rewind waits until the running batch has
ended, because that batch may have been stored before the deletion.

Confirming the claim before `onRestore` was rejected: the process can still pause between the confirmation and its deletion. The
fix is in the feed, so it also covers earlier clients.

## Cost

Entries are delivered again, which consumers already tolerate. A group's state has two more optional properties.

## Test

`RepeatedRestoreTest`.
