# After an import, `requires` refused unchanged items

A model testing the operator's commands listed an item by its version, took it into escrow, and exported and imported the world.
The sale was refused with `version_changed`.

## Cause

The runtime file had each object's version, but not the one at which its content last changed. The import treated every earlier
version as different. Conversely, `--omit-open-work` changed inventories and balances without a new version.

## Fix

The history also has the number of earlier versions with the same content. An edited line, or a settlement during the export,
counts as one change.

## Cost

One more field per object in the runtime file. Earlier exports lack it, and import as before.

## Test

`ExportClusterTest.requiresAcceptsTheSameVersionsAsBefore`.
