# `deploy` did not check a changed migration, or the timers of a type that returns

**Found by** a model testing the operator's commands, by reading.

**How it showed.** On `dev`, a dry run accepted a release whose migration had been changed to throw, under the same `stateVersion`. After a rollback had removed a type,
it accepted that type without the method of a pending timer.

**Cause.** Migrations ran on a sample only if the version rose. Timers were compared only with the methods of the running releases, which lack a removed type.

**Fix.** If any file changes, the sample runs under an unchanged version too. A failure refuses the release unless the running one fails on the same object, so an object that is
blocked already does not block unrelated changes. Both run on one sample: a model testing this fix saw two samples differ under load, which refused unrelated deployments at random.
At first any failure of the running release excused the new one, so one blocked object hid a new failure on the others. The sample also did not run if the version fell:
a model testing the operator's tools deployed a defective migration to version 2 over a correct version 3, which blocked an object of version 1.
For a type that no running release has, every pending timer must name one of its methods.

**Cost.** Each deployment lists the objects of every type above version 1, and migrates up to 1,000 copies of those that have not migrated. Not timed. That needs every shard. The comparison ends without a refusal once the running release's failures have taken 20 s, or one of them cannot be stopped. A correction that still fails is refused only with `--check-all`.

**Tests.** `DevClusterTest.verifyChecksOfRestoredTypeAndChangedMigration`, `ReleaseCheckTest` and `ScriptObjectCopiesTest.failureOfTheBaselineExcusesOnlyItsOwnObject`.
