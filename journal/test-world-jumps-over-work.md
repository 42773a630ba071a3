# `advanceTime` jumped over work that the shard did not know yet

**Found by** a model testing clients, in two forms. It saw both in 0.3.0 too.

**Symptom.** With a pending call, two consecutive sleeps of 20 s had not ended after `advanceTime(60000)`, depending on the seed. After a `deploy` that added `tick`, an active object
ticked at most once in 120 s.

**Cause.** A jump depended only on the shard's status and headers. These lack a call that is in transit, and the ticks of an object that has not bound the new release, which takes up to 5 s.

**Fix.** The clock does not jump if a request other than `advanceTime` was open at any time during that check, or within 6 s after a deployment.

A model testing that fix found that a pending `advanceTime` of an hour jumped over the end of a second one of 30 s. A jump now stops before the earliest end of all pending calls.

**Cost.** Those periods are simulated. A test that polls the world during a long `advanceTime` gets no jump.

**Test.** `WorldClockTest`.
