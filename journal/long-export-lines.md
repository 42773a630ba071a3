# `import` refused the export of a large object

A model testing the operator's commands exported an object with 80 MiB of `ByteArray`. `import` refused the file, because the line
had over 100 MiB.

## Cause

Workers converted the lines, so a line had to fit into one request. The JSON of a state within its limit of 96 MiB can be several
times that size.

## Fix

The command converts a line of over 8 MiB itself, with the same code, and sends the stored form. A line may have 1 GiB. `export`
fails, and names the object, if one would be longer.

## Cost

The command needs memory for a few copies of the longest line, as `export` does.

## Test

`RepairClusterTest.importsLineOfOver100Mebibytes`.
