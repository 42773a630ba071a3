# Ticks ran for a period without a `tick` function

**Found by** a model testing the longer catch-up.

**Symptom.** A release removed `tick` for 20 s. The next restored it, and the worker died before the first tick. The 20 s were caught up.

**Cause.** Removing `tick` or changing its interval replanned the tick only in memory.

**Fix.** Binding a release whose interval differs from the schedule's writes a record.

**Cost.** One record for each such object.

**Test.** `TickCatchUpTest.releaseWithoutDueTicksCausesNoBacklogAfterFailover`.
