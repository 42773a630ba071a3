# A refund to a large number passed as a deadline

**Found by** a model reading the fix of [stored times](timestamp-counted-as-amount.md).

**How it showed.** A handler paid 30 from a number above `Date.now()` and refused. Its `finally` awaited, read the time in the same millisecond, and refunded. The payment was undone and the refund saved.

**Cause.** A number that differs from the first run's by the elapsed time counts as a deadline. With no elapsed time, every repeated change of a large number did.

**Fix.** `Step.shiftDeadline` finds no deadline if the clock has not moved. A real deadline then has the same value in both runs, like a constant.

**Cost.** None was seen. By reading, a refund that equals the elapsed milliseconds still passes.

**Tests.** `RefundTest`: `withholdsRefundToNumberAboveCurrentTime` and `savesDeadlineInMillisecondOfUndoneTurn`.
