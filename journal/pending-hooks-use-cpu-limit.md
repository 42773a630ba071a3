# An earlier exchange's hooks counted toward the next one's CPU limit

**Found by** a model testing the [limit on hooks](slow-hooks-stall-executor.md). Another reproduced it in the simulator.

**Symptom.** While 99 `onGiven` of a settled exchange were pending, a timer created an item in the same holder. All 99 ran provisionally before its `canReceive`,
within the creation's 4 s. Slow ones would have refused it.

**Cause.** Pending hooks precede an object's inputs, but not its ticks and timers, and an initiator that needs no vote checks its own legs at once.

**Fix.** If several hooks are pending, the initiator waits until they have run, each in a turn of its own.

**Cost.** Such an exchange is decided that much later.

**Test.** `SlowHooksTest.pendingHooksOfAnEarlierExchangeDoNotRunProvisionally`.
