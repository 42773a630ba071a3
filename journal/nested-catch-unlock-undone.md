# An inner `catch` loses its unlock before an outer `finally` that awaits

**Found by** a model testing the script fixes.

**How it shows.** In one turn, a handler sets a lock and runs `try { try { change(); refuse() } catch (error) { unlock(); throw error } } finally { await x }`.
The lock stays set, without a dead letter, as in 0.3.0. With commit 69d75ee7, `return Promise.reject(error)` had the same effect.

**Cause, by reading.** The `await` saves the turn, so a rerun throws at the start of the outer `try` block. That skips the inner `catch`, but not the lock before the block.

**Fix for the returned rejection.** That commit [was undone](returned-rejection-kept-mint.md). The unlock is saved again, and so is the change before the refusal.

**Partial fix.** An `ambiguous_cleanup` dead letter at the handler's end lists such an assignment, unless the failed code or later code writes the same target. What is saved has not changed.

**Cost.** By reading, an unimportant assignment of such a `catch`, such as the latest error message, gets the letter too. A model testing the change got one for a record that the handler then deletes; `reportsNothingForUndoneWriteToDeletedRecord` is expected to fail.

**Open.** The lock stays. No fix for that was built. By reading, a rerun that entered the block would repeat the failed change, and one that ran the inner `catch` alone would lack the block's local variables.

**Tests.** `RefundTest.reportsUndoneUnlockOfInnerCatch`, `reportsNoUnlockOfInnerCatchIfNoLockStays` and `savesUnlockOfInnerCatchThatReturnsRejection`, and the expected failure `savesUnlockOfInnerCatchThatRethrows`.
