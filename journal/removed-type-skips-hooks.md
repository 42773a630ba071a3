# An object of a removed type gave away anything

**Found by** a model testing exchanges.

**Symptom.** After a rollback had removed the type `vault`, a stranger took a vault's gold, although its `canGive` admitted only the owner.
`onGiven` never ran.

**Cause.** A missing type was treated as a type without hooks. A queued hook whose function had been removed was dropped silently.

**Fix.** An object whose type the release lacks counts as having every hook, and a missing hook fails like one that throws. So an exchange
in which the object gives or receives is refused with `rejected`, and one that it had already agreed to leaves a dead letter for each leg.
Queueing those hooks until the type returns was rejected: if it never does, `wait-idle` and `export` would never finish.

**Cost.** Such an object's items and currency cannot move until its type is deployed again. The dead letter is also written if the removed
type had no such hook.

**Tests.** `BlockedExchangeTest.objectOfRemovedTypeNeitherGivesNorReceives` and `settlementAtRemovedTypeLeavesRetryableHook`.
