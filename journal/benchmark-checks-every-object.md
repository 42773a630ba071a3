# The benchmark accepted missing objects and ticks

**Found by** a model that compared the tests with their earlier versions.

**Symptom.** `bench` went on once 99.5% of the ticking objects had been placed for 5 s, also after a restart. If late ticks still ran
30 s after the load, one tick per object satisfied the final check. An object that never resumed, or lost ticks, could thus pass.

**Cause.** Both were added so that large or slow fleets could finish a run. Some objects are always moving, so the workers' gauges
may never add up.

**Fix.** If the gauges stay just short, each ticking object must appear in a listing of the active objects. After the load, the benchmark
waits for as long as the backlog of ticks shrinks, and then applies the full lower bound to every object.

**Cost.** An overloaded run takes longer. One on a machine that cannot run the ticks even without commands now exits with 1.

**Tests.** `PlacementProgressTest.waitsUntilEachObjectHasBeenActive`, `TickStatusTest.waitsForALongCatchUpWhileItsBacklogShrinks`.
