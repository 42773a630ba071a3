# `object edit` kept a `stateVersion` that the type no longer had

A model testing rollbacks followed the documented repair after `rollback --force`. The edit succeeded, and the object stayed
blocked, with state in the form of version 1 and `stateVersion` 2.

## Cause

An edit always kept the stored `stateVersion`.

## Fix

`object edit` takes `--state-version`. It is required for an object above its type's version, because the runtime cannot tell
which of the two forms the new state has.

## Cost

The edit request has one more field.

## Test

`RepairClusterTest.editRepairsObjectAboveTheStateVersionOfItsType`.
