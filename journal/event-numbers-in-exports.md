# Export and import set a restored world's event numbers back

A model testing the operator's commands restored a backup, and later exported and imported that world. An object's event numbers
fell from about 1.8e15 to 4, and a subscriber got a false gap.

## Cause

A restore raises an offset that gateways add to every number. The runtime file had only the numbers without it.

## Fix

The runtime file has the offset, and an import raises the cluster's to it. Adding it to each object's count was rejected: every
later restore would add another, and a few would pass 2^53.

One case stays open. If the old world ran on after the export, the new one reuses those events' numbers, and a subscriber that saw
them skips as many new events. No fix exists while a position is only a number and an import keeps the numbering. If the export
ends at n, both worlds issue n + 1, and their subscribers then send identical requests. One needs a gap, and the other only n + 2.

| Option | Why not |
|---|---|
| Raise the numbers at every import, as a restore does | Built, as one line in `ControlState.recordImport`. The subscriber of the old world's later event got its gap, but so did one at the exported event: `subscriberResumesFromTheExportedEventWithoutGap` failed. An import would no longer keep the event numbers, also in the documented move, in which the old world has stopped. By reading, every imported world's new versions would be near 2e15 |
| Raise them, but give no gap to a subscriber at exactly n | The skipped numbers would reach it neither as events nor in a gap |
| Raise the old world's numbers at every export | An export would change the world that it reads, and give its subscribers a gap |
| Send a world's identity with each position | `Last-Event-ID` is documented as a number, and applications store only that |

## Cost

The runtime file has format 4. Subscribers of objects that the target had before get a gap at their next resumption.

## Test

`ExportClusterTest.subscriberResumesFromTheExportedEventWithoutGap`. `subscriberOfAnEventAfterTheExportGetsGap` is expected to
fail.
