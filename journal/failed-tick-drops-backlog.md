# One failed tick discarded all missed ticks

**Found by** two models, testing the core and scripts.

**Symptom.** After a 25 s pause of their worker, objects whose tick threw once during the catch-up lacked up to 55 ticks for good.

**Cause.** After a failure, the planned tick moved past the present instead of by one interval. The move was not logged either, so the
next owner took failed ticks for missed ones.

**Fix.** A failed tick consumes its own interval, and counts toward the limit of twice the normal rate. If its turn writes no record, a
record outside the turn saves the schedule, which leaves the object's version unchanged.

**Cost.** One record for each failed tick. `SetTicks` has a new field.

**Tests.** `TickCatchUpTest.failedTickDuringCatchUpConsumesOnlyItsOwnInterval` and `failedTicksDoNotRunAgainAfterFailover`.
