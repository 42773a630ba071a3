# An item that exchanges kept requiring ran nothing

**Found by** a model reading the exchange code, and reproduced by another in the simulator.

**Symptom.** Eight loops required one item at its version. In 600 ms the item ran none of its six ticks.

**Cause.** When a lock ended, the next waiting exchange came before calls, ticks and timers, and locked the item again.

**Fix.** After a lock, the inputs that it held back run first, and then one due tick, timer or sleep.

**Cost.** The next exchange waits for those turns. That tick takes no tick credit.

**Test.** `ExchangeIsolationTest.itemRunsCallsAndTicksBetweenLocks`.
