# An unhandled error kept its changes while an outer `finally` waited

**Found by** a model testing the fixes of [the recovery check](recovery-check-verdicts.md).

**How it showed.** A helper credited 50 gold, threw and awaited in its `finally`. The caller's `catch` threw again, and its own `finally` awaited another branch.
The call failed and the gold stayed, in one form without a dead letter. 0.3.0 undid it.

**Cause.** The check watched only the cleanups in which the error waited at its start. Once the error had moved on, the other branch's call counted as a recovery.

**Fix.** An error is open while it waits in any cleanup that will pass it on.

**Cost.** The check runs further. If the `catch` replaces the error and the other branch begins to wait in the same turn, a needless dead letter lists the undone changes.
A side branch whose `finally` still holds the same error also prolongs the check. A handler that has recovered, and later refuses depending on a response, then loses the changes, as in 0.3.0.
A unit test confirmed it: the total is 100 with the side branch and 150 without it, and a dead letter reports the undone changes. This is open.

**Attempt.** An error that waits in another cleanup no longer counted as open once any `catch` had ended without throwing. The expected failure then passed, and it broke nothing else in `RefundTest`.
But with the roles exchanged, where a side branch catches the error and the handler's own `finally` holds it, the failed handler kept the gold: 150, and 100 without the change. It was not kept.
By reading, the check would have to know whether the handler's result depends on the branch that holds the error.

**Tests.** `RefundTest`: `rethrowBeforeOtherBranch` and `undoesChangesIfRefusalWaitsInOuterFinally`. `recoverBeforeOtherBranch` and `recoverAfterOtherBranch` keep their gold.
`keepsChangesIfSideBranchHoldsHandledError` is expected to fail.
