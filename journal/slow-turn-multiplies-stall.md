# One slow turn stalled an executor once for every busy object

**Found by** a model testing the fix for [starvation under overload](starvation-under-overload.md).

**Symptom.** Beside 30 objects with backlogs, one turn of 0.4 s delayed an unrelated exchange by 10 s.

**Cause.** `RunQueue` let every object run as long as the round's longest visit, which can also be a collection pause.

**Fix.** An object runs as long as the last round's mean visit. One long visit thus prolongs the next round by its own length at most.

**Cost.** Beside one object with long turns, an object with short ones gets about a third of the time instead of half.

**Test.** `TimeShareTest.oneLongTurnDoesNotProlongTheVisitOfEveryBusyObject`.
