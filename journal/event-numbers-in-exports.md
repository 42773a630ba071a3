# Export and import set a restored world's event numbers back

A model testing the operator's commands restored a backup, and later exported and imported that world. An object's event numbers
fell from about 1.8e15 to 4, and a subscriber got a false gap.

## Cause

A restore raises an offset that gateways add to every number. The runtime file had only the numbers without it.

## Fix

The runtime file has the offset, and an import raises the cluster's to it. Adding it to each object's count was rejected: every
later restore would add another, and a few would pass 2^53.

One case stays open. If the old world ran on after the export, the new one reuses those events' numbers, and a subscriber that saw
them skips as many new events. Raising the numbers at every import would fix that, but give a gap to every subscriber that can now
resume. Telling the two apart needs a world's identity in each subscription request.

## Cost

The runtime file has format 4. Subscribers of objects that the target had before get a gap at their next resumption.

## Test

`ExportClusterTest.subscriberResumesFromTheExportedEventWithoutGap`. `subscriberOfAnEventAfterTheExportGetsGap` is expected to
fail.
