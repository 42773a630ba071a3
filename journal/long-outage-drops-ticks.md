# An outage of over 60 s lost its ticks

**Found by** a model comparing the documents with the promises. A restart of the full world took up to 80 s.

**Symptom.** After a 90 s outage, an object continued at the normal rate, and its missed ticks never ran. A release with another
`tickIntervalMs` discarded missed ticks too.

**Cause.** A schedule restarted after 60 s without a tick. That threshold also had to stand in for knowing about pauses and restores.

**Fix.** Pauses and restores are now [recorded](paused-ticks-catch-up.md), and an object catches up after any stop of up to an hour. A new
interval applies from the first tick that has not run. While a type has no `tick`, no tick is planned, so adding one again causes no backlog.
A limit remains, because a development world that was stopped overnight would otherwise run at twice the speed all day.

**Cost.** Ticks run at twice the rate for as long as the outage lasted, also after an upgrade or a quarantine. The catch-up can therefore
take longer than 60 s. The `long-stop` scenario, which required that ticks were skipped, now requires each of them.

**Tests.** `TickCatchUpTest.catchesUpAfterOutageOfOverAMinute`, `releaseWithAnotherIntervalKeepsTheBacklog` and
`periodWithoutTickFunctionCausesNoBacklog`; `ScheduleTest.catchesUpAfterAStopOfAnHour`.
