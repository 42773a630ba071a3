# A misspelled setting was ignored

Found by a model testing the operator's tools. `{"PublishLedger": true}` was reported as a changed setting, and nothing was
published.

**Cause.** Only the known keys of `leasehold.json` were read.

**Fix.** Validation refuses unknown keys. Stored releases that have some still load.

**Cost.** A world with other keys must remove them before its next deployment.

**Test.** `InputFilesTest.refusesUnknownSettingOnlyInNewRelease`.
