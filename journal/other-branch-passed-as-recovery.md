# Another branch's `await` suppressed the report of kept changes

**Found by** a model testing [the recovery check](recovery-check-verdicts.md).

**How it showed.** In `await Promise.allSettled([loot(), other()]); refuse()`, `loot` credited 50, threw and awaited in its `finally`, and `other` began a call in the turn in which that ended.
The credit stayed without a dead letter. 0.3.0 undid it.

**Cause.** Any operation that began in the turn which ended the cleanups counted as the handler's recovery.

**Fix.** The handler records which branches of `Promise.all`, `allSettled` and `any` were pending at the error. A new operation is no recovery if some of them have ended and others have not.

**Cost.** By reading, a handler that recovers in one branch after another has ended, and later fails, gets a needless dead letter if it is inside such a join.

**Still open.** The credit stays, and is only reported. By reading, branches that are joined by separate `await`s, or by `Promise.race`, still get no letter in this timing.

**Test.** `RefundTest.reportsSavedChangesIfOtherBranchWaitsInTurnThatEndsCleanups`.
