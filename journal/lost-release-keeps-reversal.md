# After `node recover`, an old reverse migration ran on the objects of a lost release

**Found by** a model testing the operator's commands, by reading.

**How it showed.** A rollback lowers a type to `stateVersion` 1, and a later release raises it to 2 again. The control group then loses that release. In the simulator, an object of the
lost release ran the reverse migration of the first version 2, which may have had another meaning.

**Cause.** The copy that replaces a lost release kept the `Reversal` of the surviving one, and that applied to every object above its version.

**Fix.** The copy's reversals apply only to objects whose own release has survived. The others keep their state until their scripts are deployed again. Dropping the reversals
would have let a later release take objects that had not returned yet for its own.

A model testing that fix led to a second case: an object with a suspended handler waited for its migration on its own release, now the copy, and ran its code on state of another version.
Such an object now runs nothing until its version is deployed.

Three more cases showed in the simulator:

| The lost releases | Effect | Fix |
|---|---|---|
| Roll a version back and define it again | The copy ran on their objects | That takes two releases. From the second on, their objects of a type above version 1 run nothing until the next deployment, and so do unused imports |
| Raise the version, and accept an import | The imported object, which has no release until its first input, ran the old reverse migration | The copy's reversals do not apply to it |
| Promote a canary | A call to an object outside the canary was never answered. It bound the lower base release, whose records the shard rejects | An object's release number never falls |

An object that runs a copy records the number of the original. So a copy's number marks the objects of the lost release, and no further release is needed.

A model testing those fixes found that the deployment of the latest scripts was then refused, because its check took that unused import for an object of the earlier rollback.
The deployment that replaces a copy now leaves unused imports out of that check: if the latest scripts change the version, a lost release did, and passed the same check. Later deployments still count them.

**Rejected on paper.** The shards' settings could name the last release that lowered a version, which would block objects only after a lost rollback. That changes every shard's log.

**Cost.** Two added fields in format 4. After the loss of two or more releases, those objects also wait for a deployment if no version had changed, and sends to them become dead letters meanwhile.
The next deployment is trusted to define each `stateVersion` as the lost ones did. That model also read that a `rollback` in its place would get the same trust, and run earlier scripts on those objects.
Another tester then got a wrong balance from a `rollback` to the copy after that deployment. Any rollback to or across a copy now needs `--force` if the target, or an active copy, has a version above 1, also where no lost release changed one. It reads each release in between.

**Tests.** `ReversibleReleaseTest`: `substituteOf*` and `importedObjectReversesUnlessLostReleaseMayHaveDefinedItsVersion`; `ControlGroupTest.copyOfLostReleaseReversesOnlyObjectsOfSurvivingReleases`;
`ReleaseCheckTest.onlyFirstDeploymentAfterRecoveryAttributesUnusedImportToLostRelease` and `refusesRollbackFromCopy*`.
