# A retry missed its outcome after the method became a query

**Found by** a model testing clients.

**Symptom.** A call minted gold, and its response was lost. A release replaced the method with a query, whose refusal the resend got as a final outcome.

**Cause.** The shard never looked up the call ID of a query.

**Fix.** It does, and answers with a saved or running call if the ID, name and arguments all match. Any other query ignores the ID as before.

**Cost.** One lookup for each query of a client, which reads storage if its ID is not a new UUIDv7.

**Test.** `ChangedMemberTest.retryGetsOutcomeOfMethodThatHasBecomeAQuery`.
