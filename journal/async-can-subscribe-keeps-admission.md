# An async `canSubscribe` outlasted a revocation

**Found by** a model testing clients.

**Symptom.** A player was expelled while its `canSubscribe` awaited a query. After a later invitation, it could replay the secret events in between.

**Cause.** The hook returned `true` from what it had read before the revocation, and so stored a new admission.

**Fix.** A check keeps the event count at its start, and stores no new admission if the object may have revoked a subscription since.

**Cost.** A player whose first check overlaps another's revocation gets a gap when it next resumes. `SubscriptionCheck` has a new field.

**Test.** `SubscriptionAccessTest.checkThatOutlastsRevocationStoresNoAdmission`.
