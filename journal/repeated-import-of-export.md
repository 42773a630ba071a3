# A repeated `import` undid an operator's changes

**Found by** a model reading the operator's tools.

**How it showed.** A second run of a completed import disabled a method that had been enabled since, brought back a discarded dead letter of
an absent object, and told feed consumers of another restore.

**Cause.** Only the existence of an object kept a repetition from having an effect, and these belong to no existing object.

**Fix.** The digest of the runtime file identifies an export. The control group adopts its settings in one change, once per digest. A shard
marks each imported dead letter and quarantine, in the command that stores it. Skipping the whole file at a known digest was rejected: a backup taken during
the import can have the digest without the records.

**Cost.** 64 bytes per export in the control group, and one permanent call ID per imported dead letter or quarantine.

**Tests.** `ControlGroupTest.repeatedImportOfAnExportChangesNoSettings` and `ImportTest.repeatedImportDoesNotRestoreADeletedDeadLetter`.
