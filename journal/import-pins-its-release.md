# A deployment during an import skipped migrations

A model testing the operator's commands deployed a migration between two batches of an import. The later lines got the new
`stateVersion` with the old state. It also found that `import` refused an export made during a canary, even with the same canary
active.

## Cause

Each batch was converted against the manifest that was active then, and during a canary always against that of its base.

## Fix

The command reads the release once, and sends it with each batch. A line with an explicit `stateVersion` is checked against the
release that its object runs.

## Cost

Each batch carries the manifests. A second run of an interrupted import reads the release again, so after a deployment its lines
need `stateVersion`.

## Test

`RepairClusterTest.deploymentDuringImportSkipsNoMigration` and `importAcceptsTheStateVersionOfACanary`.
