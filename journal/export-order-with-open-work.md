# An export with open work had another order

A model testing the operator's commands ran `export --omit-open-work`, imported the file and exported again. The lines had another
order.

## Cause

An object with an open exchange is written only after the settlement of all exchanges. One without a holder therefore followed the
others, instead of taking its place by ID.

## Fix

From the first such object on, all later ones are spooled too.

## Cost

Such an export uses a larger temporary file, and keeps those objects' inventories in memory.

## Test

`ExportClusterTest.secondExportHasTheSameBytes`.
