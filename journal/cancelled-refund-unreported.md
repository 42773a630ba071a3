# A cancelled handler's refund had no dead letter

Found by a model testing [the fix of refunds after a cancellation](refund-after-cancellation.md).

**Symptom.** `finally { if (!isDone) refund() }` returned a deleted item, or sent gold back to a bank, while the delivery took effect. The flag depended on a response's value or followed a sleep. There was no dead letter.

**Cause.** The report covered only the reversal of a number that this handler had decreased in its own object.

**Fix.** A payment can have any form, so the rule is reversed. `CancellationProbe.reportPossibleRefunds` lists each saved message, balance change and write,
except one that clears a value or reverses the handler's own increase.

That still hid a refund that clears a value, as in `if (status !== "ok") delete debts[id]`. Its writes are those of an unlock, and only the condition differs.
So the exception now needs a block whose source has no condition, no call and no assigned variable; see `Cleanup.isUnconditionalSource`.

**Cost.** An unconditional `unlock` message or `status = "idle"` gets a dead letter too, and so does a release in a callback, in a helper or beside a condition.

**Test.** `RefundTest.reportsSavedRefundOfCancelledHandler`.
