# `import` refused a world with an object that a rollback had not reversed

A model testing the operator's commands rolled back a migration while one object was quarantined, and exported the world. A cluster
with the same scripts refused the whole file.

## Cause

An import refused every `stateVersion` above that of the active release, although a world can contain such objects.

## Fix

An export's line may have a higher version, as it may have a removed type. The command warns, and the object keeps its state.

## Cost

The new cluster lacks the withdrawn release, so the object runs nothing until that is deployed, or its state is edited.

## Test

`RepairClusterTest.importKeepsExportedObjectAboveTheActiveStateVersion`.
