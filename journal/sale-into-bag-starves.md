# A sale starved while a shop was busy

**Found by** a model testing the core.

**Symptom.** A shop sold its oldest item. A sale into a bag got no reply in 150 s, during which about 6,600 other sales completed.

**Cause.** Each other sale changed the oldest item. Plain buyers' votes cover a substitute, but this sale had to start over each time. The initiator
reserves nothing, so an exchange's age gave it no priority.

**Fix.** After every fourth change of a plan, its next attempt has priority. Until that has its votes, the initiator's younger plans release their
reservations and wait, as in any lost conflict. That also covers `canReceive` hooks and prices that differ per item.

**Cost.** Younger plans wait for that attempt's votes, also through an outage of one of its participants, and then retry.

**Test.** `ExchangeProgressTest.planThatOtherSalesKeepChangingIsDecided`.
