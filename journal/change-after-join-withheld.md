# A change after a join with a refused branch is withheld

**Found by** a model testing failed turns. 0.3.0 does the same.

**How it shows.** In `await Promise.allSettled([loot(), call()]); state.count++`, `loot` refuses after a successful call and awaits in its `finally`. If the other branch ends meanwhile,
the increment is withheld, and the call fails with an `ambiguous_cleanup` dead letter.

**Cause, by reading.** `FailedSteps.continueCleanups` completes only the cleanups' operations, so the run that computes the permitted changes never passes the join. The real response does.

**Why interpreted code differs.** Later turns are limited to those changes only if the checksum of the local variables differs between the failed turn and its rerun. In the test it differed in compiled code,
by reading because of a temporary value, and repeated in interpreted code, which saved and reported the change. If the failed code sets a local variable, both withhold it.

**Replay.** The result of that comparison is logged. A handler that was reloaded with the other setting, before or after the turn in which the other branch ends, had the same outcome and did not diverge.

**Attempt.** `continueCleanups` also completed the operations of earlier turns with `undefined`. Both expected failures then passed, and it broke nothing else in `RefundTest`. But it created gold:
beside a branch that refunds 30 if its call has no result, a refused branch's `finally { await x; if (!isDone) refund(30) }` used that branch's permission after a successful call.
The total was 130, and 100 without the change. It was not kept.

**Open.** By reading, the permitted changes would have to be kept for each branch. Ignoring temporary values would help only handlers that set no variable.

**Tests.** `RefundTest.keepsOutcomeIfCompilerSettingChangesAfterUndoneTurn`. `savesChangeAfterJoinWithRefusedBranch` and `savesChangeAfterJoinIfRefusedBranchHasSetFlag` are expected to fail.
