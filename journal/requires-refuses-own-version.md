# `requires` refused an object's own version

**Found by** a model testing the core.

**Symptom.** An item changed its state and, in the same turn, ran a plan that required its `ctx.version`. That was refused with `version_changed`.

**Cause.** The plan saw the version of the last written change, while the check counted the unwritten one.

**Fix.** If the current turn has changed the content, both use that turn's version.

**Cost.** None.

**Test.** `ExchangeProgressTest.planMayRequireVersionThatItsOwnTurnHasCreated`.
