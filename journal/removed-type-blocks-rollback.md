# A removed type could not return at a lower `stateVersion`

**Found by** a model testing the operator's tools.

**Symptom.** A rollback removed a type at `stateVersion` 2. A rollback to a release with version 1 was then refused, also with `--force`, with reverse migrations, or without objects.

**Cause.** The control group remembers a removed type's version, and requires a reversal to lower it. The gateway derived reversals only from the running releases.

**Fix.** For a removed type, the gateway uses the last release that had it. The usual checks apply: in `dev`, two objects returned by that release's reverse migration, and a rollback without one was refused.

**Cost.** None.

**Test.** `RunningReleasesTest.reversesRemovedTypeFromItsLastVersion`.
