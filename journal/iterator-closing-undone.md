# A refused `for await` body kept its changes, or lost those of `return()`

Found by a model testing the fix for [async generators](async-generator-finally.md).

**Symptom.** A body minted and refused in the turn that entered the generator's `try`, whose `finally` awaited; the mint stayed. With a custom iterator, the refund in `return()` was undone with the body.

**Cause.** Only `catch` and `finally` were cleanups. Without an earlier one the turn was not traced, so it was saved or undone whole.

**Fix.** Each running loop has a `Cleanup`, which is entered when its body throws, breaks or returns, and left when the iterator is closed. In the turn in which the loop begins, each iteration is
a numbered `try`. All rules for `finally` then apply. The cleanups are kept in a map by frame, because a frame slot would change the logged checksums. A rerun that 0.3.0 logged enters none.

A test of this found an older defect. A rerun listed each changed segment of the failed chain, and a segment's ID is its path. Once the first had unwound, a later ID could name an outer `catch`,
which was then skipped with its refund. Only the first is listed now.

**Cost.** A turn that changes something and fails inside a `for await` loop reloads its object. The `return()` of a synchronous iterator is still ordinary code.

**Tests.** `RefundTest`: `undoesRefusedBodyOfAsyncLoop`, `savesOnlyRefundOfSavedPayment`, and the cases from `refundInAwaitingIteratorReturn` to `refuseInLaterIteration`.
