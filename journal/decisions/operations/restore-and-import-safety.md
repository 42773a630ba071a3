# Silent losses in restore, import and a single node's log

Version: 0.2.0.

## Event numbers after a restore

A subscriber at event 8 of a cluster restored to event 3 lost events 4 to 8. Noticing that the position is ahead fixes only
that example: once the object has emitted five more events, nothing is ahead, and they are lost as before.

| Option | Result |
|---|---|
| A history ID in each position | Changes both protocols and every client |
| Raise each object's count during the restore | Misses objects that were created after the backup |
| One offset for the world, added by gateways | Chosen. Existing clients get an ordinary gap |

A fixed increment would repeat when one backup is restored twice, so the offset is the time of the restore in microseconds.
A position that is ahead still gets a gap and moves back. A deposed leader's count is also too low, and moving back
would then repeat events, so the shard confirms its leadership first.

An import continues the numbers, as documented, so that a move costs subscribers nothing. If the old world runs on after
the export, a subscriber is told only while its position is ahead.

## Revoked keys

`--keep-keys` revived every key that was revoked after the backup.

| Option | Result |
|---|---|
| Ask the old cluster | It is lost when this option is needed |
| Write revocations to earlier backups, or to a file on the operator's machine | Neither need be present at the restore, and nothing would show that |
| The operator names each key to keep | Chosen. A forgotten key now causes refused tokens, which are noticed |

## Pairing an export with its runtime file

A digest or export ID in the JSON lines would break "export, import and export gives the same bytes", because call IDs
expire. A header line would break readers that expect an object per line. Recognizing an export by its field order would
refuse generated files. So the first line has a constant field, and the runtime file has the digest of the lines. Exports of
0.1.0 have neither, and cannot be checked.

Versions and move histories were documented as lost. A restarted version can equal one that a script saved for
`requires`, so both now travel in the runtime file.

A missing type is accepted only in an export. Accepting any line with a `stateVersion` would let a misspelled type through.

## The last batch of a single node

A damaged last batch looks like a write that never finished.

| Option | Result |
|---|---|
| A second sync for a commit record | Doubles the commit's disk time |
| A marker at clean shutdown | `cluster down` and crashes write none |
| An unsynced record at the end of the segment | Disappears with a deleted segment |
| An unsynced file beside the log, written after each sync | Chosen: one 20-byte write per batch |

It survives the process, and after a power loss it can only be behind. A replica with peers just logs the loss, since the
recovery gate already covers a rolled-back disk.
