# A counter's decrement in `finally` became a dead letter

Found by a model running random handlers under load.

**Symptom.** `openCount += 1; try { await x; mint(1); refuse() } finally { openCount -= 1 }` left an `ambiguous_cleanup` dead letter. Version 0.3.0 left none.

**Cause.** A cleanup's decrease was reported if it equalled any undone increase, here the mint, because it might take that back from another account. The first guess, the
[report for ended handlers](refund-after-cancellation.md), was wrong for the refusals: the load still failed after that had been replaced.

**Fix.** `SavedAmounts` sums what a handler's turns have saved. A cleanup's change that exactly reverses such a sum needs no other explanation.

A second call in an awaiting cleanup could be reported too, because a later turn's message never equalled that of the first run: their origins had different names.

**Cost.** A handler remembers 64 changed amounts; further ones are reported as before.

**Tests.** `RefundTest`: `releaseAfterUndoneIncrease`, `rethrowInAwaitingCallback` and `returnSlotAfterUndonePayment`.
