# The `return()` of a synchronous iterator is undone with a failed turn

**Found by** a model testing histories.

**How it shows.** A `for ... of` loop awaits and then refuses. Its iterator's `return()` method clears a lock. The lock stays set, without a dead letter.

**Cause.** Only the closing of a `for await` loop counts as a cleanup.

**Attempt.** The compiler's `Iteration` set up a `finally` cleanup for each iterator, and entered it around the closing. The test still failed with the compiler on; the reason was not found.
Interpreted loops were not changed, and would have needed nodes of their own. It was not kept.

**Second attempt.** Each running loop became an open `finally`, in compiled and interpreted code. Of 700 random programs whose iterators refund in `return()`, 26 began to conserve gold, but 30 stopped. It was not kept.

**Third attempt, which was undone.** Commit ccb2524f made the closing a cleanup only if the turn's first run had entered it. Of 1,600 random programs, 62 began to conserve gold and 2 stopped.
A model testing it then showed 30 gold created without a dead letter, in a handler that had worked: the closing of an outer loop made the turn run again, and
[the rerun closed an inner loop that had ended regularly](ended-loop-return-saved.md). A further attempt needs that corrected first.

**Open.** A `try ... finally` around the loop saves the unlock.

**Test.** `RefundTest.savesReturnOfSynchronousIterator`, which is expected to fail.
