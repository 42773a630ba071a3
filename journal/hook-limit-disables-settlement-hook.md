# One refused exchange disabled `onGiven`, while exchanges kept committing

**Found by** a model testing the fix for [slow hooks](slow-hooks-stall-executor.md).

**Symptom.** A vault's `onGiven` counted withdrawals, and its `canGive` limited them to 5,000. After an exchange of 3,000 legs had passed the hooks'
shared CPU limit, every `onGiven` became a dead letter for 3 minutes, and 10,000 were withdrawn.

**Cause.** The overrun was charged to the hook that ran last, which is mostly a provisional `onGiven`. That hook runs after the decision, so its empty budget refused nothing.

**Fix.** The overrun is charged to `canGive` or `canReceive`. A type with either also refuses a leg whose `onGiven` or `onReceived` has no budget, whatever used it up.

**Cost.** Such exchanges are refused until the budget has refilled. Before, they committed and left dead letters.

**Tests.** `SlowHooksTest.capacityStaysStrictAfterProvisionalRunsExceedTheLimit` and `OverrunTest.refusesLegWhoseSettlementHookHasNoBudget`.
