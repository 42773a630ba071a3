# `return Promise.reject(error)` counted as a recovery

**Found by** a model testing histories.

**How it showed.** After a credit of 50 and a `TypeError`, `catch (error) { await x; unlock(); return Promise.reject(error) }` kept the credit and undid the unlock. With `throw error`, it was the reverse.

**Cause.** The analysis of `catch` blocks took every `return` for a recovery, and only a thrown value counted as passing the error on.

**Fix.** `return Promise.reject()` ends a path as `throw` does. A block whose paths all fail, and that ends without throwing, has the promise that it rejected last as its result.

**Limits, by reading.** If another path recovers, the block counts as handling the error, as it does with `throw`, and its unlock is undone with a dead letter.
A `finally` of the same statement does not see the returned rejection as an error.

**Tests.** `RefundTest`: `treatsReturnedRejectionAsRethrow` and `undoesFallbackThatReturnsOtherRejection`.

**Open.** A model testing this fix showed that the credit stays, without a dead letter, if the statement also has a `finally` that awaits: that block sees a return.
`RefundTest.undoesChangesBeforeReturnedRejectionIfFinallyAwaits` is expected to fail.

**Attempt, which was undone.** Commit 69d75ee7 made a rejected promise that a `catch` returns the error of each `finally` that the `return` passes. Of 600 random programs with returned rejections,
52 then did not conserve gold instead of 64. It did not cover a statement inside another `try ... catch` of the same function, because a rerun can only throw.
A model testing it showed that handlers with a returned rejection now had two defects of `throw`, each without a dead letter: [an inner `catch` lost its unlock](nested-catch-unlock-undone.md), and
[a `finally` that returned a result lost the changes of its `try` block](finally-recovery-loses-changes.md). A further attempt needs those corrected first.
