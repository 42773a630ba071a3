# `import` skipped an object that never existed

A model testing the operator's commands imported an item while an exchange that creates it was undecided. The command reported
that it existed, and the exchange was then refused.

## Cause

A shard cannot reserve an ID that has open work, and reported it like one that exists.

## Fix

The command looks up the IDs that it could not reserve. It tries again for 2 s with those that neither exist nor were destroyed,
and then fails with the line.

## Cost

One lookup per existing object.

## Test

`RepairClusterTest.importDoesNotSkipAnUndecidedCreation`.
