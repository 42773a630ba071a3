# A deletion with a computed key passed as a release

**Found by** a model reading the fix of [unreported refunds](cancelled-refund-unreported.md).

**How it showed.** A cancelled handler ran `finally { delete state[key] }`, where the outstanding response would have changed `key`. A debt was deleted without a dead letter.

**Cause.** `Cleanup.isUnconditionalSource` accepted the block, although its target depends on a variable.

**Fix.** A block with a square bracket is conditional, so its writes are saved and reported.

**Cost.** By reading, `delete state.locks[id]` gets a dead letter too, if the runtime ends the handler while a call is outstanding. The block's source does not show whether `id` can change.

**Test.** `RefundTest.reportsDeletionOfKeyThatDependsOnResponse`.
