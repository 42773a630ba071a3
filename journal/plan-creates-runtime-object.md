# A plan created the ledger feed as an item

**Found by** a model testing exchanges, and reproduced by another in the simulator.

**Symptom.** `creates: [{item: "leasehold-feed/ledger", holder}]` applied. The feed then had a holder, which may destroy its items.

**Cause.** Legs accepted the runtime's types like any other, also as receivers.

**Fix.** Creating such an object, or giving it anything, is refused with `invalid_move`. What one already holds can still be taken.

**Cost.** None.

**Test.** `ExchangeIsolationTest.refusesLegWithRuntimeObject`.
