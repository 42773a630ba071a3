# A change after a join with a refused branch is withheld

**Found by** a model testing failed turns. 0.3.0 does the same.

**How it shows.** In `await Promise.allSettled([loot(), call()]); state.count++`, `loot` refuses after a successful call and awaits in its `finally`. If the other branch ends meanwhile,
the increment is withheld, and the call fails with an `ambiguous_cleanup` dead letter. In a unit test, interpreted code saved it; the reason for that difference is not known.

**Cause, by reading.** `FailedSteps.continueCleanups` completes only the cleanups' operations, so the run that computes the permitted changes never passes the join. The real response does.

**Open.** No fix was tried.

**Test.** `RefundTest.savesChangeAfterJoinWithRefusedBranch`, which is expected to fail.
