# An imported object ran the reverse migration of an earlier rollback

**Found by** a model testing the operator's commands, by reading.

**How it showed.** On `dev`, a rollback lowered a type to `stateVersion` 1. An export's line of version 2 was then imported with the warning that it is kept until that version is deployed.
Its first call ran the withdrawn release's reverse migration, which deleted a field.

**Cause.** A `Reversal` lasts until the version changes, and applies to every object above it. An imported object has no release, so nothing tells it from one that was imported before the rollback.

**Fix.** The import's check refuses a higher version of a type whose reverse migrations would run, before any write, and says to deploy that version first.
That includes a type that was removed after the rollback, because it keeps its `Reversal`.

**Cost.** An export from before the rollback is refused by the same cluster too, although its objects could reverse; 0.3.0 refused it as well.

**A rollback during an import** reverses the objects that arrive after it. By reading, that is right: they were checked against the withdrawn release, and get the same result as if the import had ended first.
[An import under a lost release](lost-release-keeps-reversal.md) is another case.

**Test.** `ObjectLineTest.refusesHigherStateVersionOnlyIfReverseMigrationsWouldRun`.
