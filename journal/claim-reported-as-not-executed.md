# A `claim` that may have run was answered with `unavailable`

**Found by** a model reading the gateway, and reproduced by another in a unit test.

**Symptom.** A gateway lost its shard about 1 s after it had forwarded a consumer's `claim`. It answered `unavailable`, which says that
the call did not run. The claimed entries would stay invisible until the claim expired.

**Cause.** A long poll is a subscription and a call, and the first of them to fail gave the answer.

**Fix.** Once the claim is submitted, a failure of the subscription only ends the wait for an event.

**Cost.** None.

**Test.** `ForwarderTest.reportsUnknownOutcomeOfForwardedClaim`.
