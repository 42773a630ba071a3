# A cancelled handler refunded silently

Found by a model reading the code.

**Symptom.** `finally { if (!isDone) refund() }` ran after `handlers cancel` or a handler's limit, while the delivery took effect. No dead letter told the operator.

**Cause.** The last `finally` was reported only if it replaced a turn, after a successful call.

**Fix.** It is reported whenever a call has succeeded or is outstanding. Its changes are still saved: it has no first run to compare with, and withholding them would keep each lock.

**Cost.** Cancelling such a handler leaves a dead letter, also if its `finally` only releases something.

**Still open.** The refund itself is saved. Withholding only amounts would lose each `activeCount -= 1`, and each refund of a call that then fails. A fix has to delay the `finally` until the
response arrives, but a cancellation exists for handlers whose response never does.

**Tests.** `RefundTest.reportsRefundOfCancelledHandler`, and the expected failure `withholdsRefundOfCancelledHandler`.
