# A forced canary blocked objects that had not reversed yet

**Found by** a model checking histories.

**Symptom.** A rollback lowered a `stateVersion` from 2 to 1, and some objects still awaited their reverse migration. After `deploy --canary 1 --force` of version 2,
those outside the canary ran no script: "cannot be migrated from stateVersion 2 to 1". In the simulator, a gateway also skipped the `canSubscribe` of the release that they still ran.

**Cause.** A release that raises a `stateVersion` drops the type's reversal, and workers and gateways read only the active release's reversals.

**Fix.** An object uses the reversals of the release that is selected for it. A gateway expects a waiting migration also if only the canary has a `stateVersion` above 1.

**Cost.** During such a canary, subscriptions to objects outside it are checked by the object.

**Test.** `SessionReleaseTest.keepsWaitingReverseMigrationOutsideCanaryThatRaisesVersionAgain`.
