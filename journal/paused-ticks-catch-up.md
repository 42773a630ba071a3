# Paused ticks ran after a failover, and a pause dropped late ticks

**Found by** a model testing the core, and a model comparing the documents with the promises.

**Symptom.** Ticks were paused for 28 s, and the owner lost its leases just after `ticks resume`. The next owner ran the paused ticks. A
pause also discarded the ticks that an object had missed before it.

**Cause.** During a pause, the owner moved the planned tick past the present, and only in memory. Nothing durable said that there had been a pause.

| Option | Drawback |
|---|---|
| Log each skipped tick | A paused world writes as much as a running one, and an object without an owner still misses the pause |
| Store the time of the latest resumption | Drops the ticks that were due before the pause |
| Store a list of pauses | Needs a bound, although an object can be arbitrarily late |
| **Store the total paused time** | A pause shifts all phases by its duration |

**Fix.** The world settings have a `TickClock`, which stands still during a pause. The control group's leader dates each change by the
store's time. A schedule stores the clock's offset under which it was planned, and moves by any difference. Every owner computes the same
result, so no record is needed. A restore raises the clock's generation, which restarts all schedules. So does the end of a pause that an
earlier version began, since its start is unknown.

**Cost.** New fields in `WorldSettings`, `SetTicksPaused` and `SetTicks`. Objects that were late at a pause still catch up after it.

**Tests.** `TickCatchUpTest.pausedTicksDoNotRunAfterFailover` and `pauseKeepsTicksThatWereDueBeforeIt`.
