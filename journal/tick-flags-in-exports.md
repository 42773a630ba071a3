# `import` changed an export's tick flags

A model testing the operator's commands exported a world whose release had removed one type's tick and added another's. After the
import, the first type's objects did not resume with a rollback, and all inactive objects of the second ticked.

## Cause

The import took the flag from the active release, not from the export.

## Fix

`ticking: true` is kept also without a `tick`. The runtime file records which objects did not tick.

## Cost

One more field per object in the runtime file.

## Test

`ObjectLineTest.keepsTickingFlagWhileTheTypeHasNoTick` and `ticksByDefaultUnlessTheExportedObjectWasDormant`.
