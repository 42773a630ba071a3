# Undone changes were not reported if a recovered handler only waited for an earlier operation

**Found by** a model testing [the recovery check](recovery-check-verdicts.md).

**How it showed.** The check predicted a failure and undid a credit. With the real response the handler recovered, awaited an earlier sleep, and refused. No dead letter listed the credit.

**Cause.** Only a new operation in the turn that ended the cleanups counted as a possible recovery.

**Fix.** It is enough that the handler outlives that turn. A later failure with another error reports the undone changes.

**Cost.** `await Promise.allSettled([sleep(), loot()]); refuse()` now gets a needless dead letter if `loot` throws an error that is no refusal, awaits in its `finally`, and ends before the sleep.

**Tests.** `RefundTest.reportsUndoneChangesIfHandlerFailsAfterEarlierBranch`. `reportsNoUndoneChangesIfHandlerRefusesAfterSettlingEarlierBranch` shows the cost and is expected to fail.
