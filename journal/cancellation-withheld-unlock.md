# A cancelled handler's unconditional `finally` was withheld

Found by a model testing [the fix of refunds after a cancellation](refund-after-cancellation.md).

**Symptom.** A lock stayed set after `handlers cancel`, and a dead letter listed its release as withheld.

| The `finally` | Cause | Fix |
|---|---|---|
| Sent `Math.random()` or `ctx.version` | The probe had observed other values | The cancellation's input holds the probe's samples, and its random position at the first `finally` |
| Ran `job = { ...job, isBusy: false }` | The probe's `try` block had changed another key | A container that both runs replace is saved, and its changes are [reported](cancelled-refund-unreported.md) |

**Undone for copies.** A model testing the fix duplicated an item, with no dead letter, through `items = items.filter(...)` and a conditional `push`.
Copies are therefore withheld again, and their test is expected to fail.

**Still open.** After a turn with invalid state, the tester saw a `splice(indexOf(id), 1)` withheld, with a dead letter.

**Tests.** `RefundTest`: `sendsUnconditionalMessageOfCancelledHandler` and `savesUnconditionalCopyOfCancelledHandler`.
