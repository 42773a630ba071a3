# After `node recover`, a deferred settlement was applied without end

**Found by** a model testing recent fixes.

**Symptom.** An item left its holder and returned. The holder's shard kept only the first reservation. After the recovery, the worker ran out of memory.

**Cause.** The return's settlement waited for that reservation to end. Applying a settlement removed it only if the object still had a reservation or waiter,
which is certain unless a recovery has undone the settlement's own.

**Fix.** It is removed also then.

**Cost.** None.

**Test.** `ExchangeAgentTest.appliesDeferredSettlementOnceAfterItsReservationIsLost`.
