# A deployment hid failed migrations

A model testing the operator's commands deployed a release that did not correct a failing migration. The idle object left
`quarantine list`, although every call to it still failed.

## Cause

Each release cleared the flag of all failed migrations, and only the object's next activation set it again.

## Fix

The shard also makes each such object due, as a timer would. Its next owner tries the new release, and sets the flag again if that
fails. The wake time is replicated, so a change of leader does not lose it.

## Cost

Every deployment activates these objects. They are missing from the list until then.

## Test

`FailedMigrationListTest`.
