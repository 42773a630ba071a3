# Objects without a backlog reduced a busy object's share

**Found by** a model testing the fix for [a multiplied stall](slow-turn-multiplies-stall.md).

**Symptom.** Beside an object with turns of 100 ms, one with a backlog of short turns got only a small part of the time, once many other objects received a few empty messages.

**Cause.** An object may run as long as the last round's mean visit, and the other objects' short visits lowered that mean.

**Fix.** The mean of the objects that still had inputs counts if it is longer. All repeated visits of a round together still last no longer than the previous round's visits.

**Cost.** The other objects wait up to twice as long for their turn.

**Test.** `TimeShareTest.objectsWithoutBacklogDoNotReduceTheShareOfOneWithShortTurns`.
