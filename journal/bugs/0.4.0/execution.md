# Bugs found for 0.4.0: execution

## Added ticks stopped after a failover

**Found by** a model testing the core.

**Symptom.** A release added a 30 s tick to 40 active objects, and their worker was killed 7 s later. Only the 11 that had already ticked continued.

**Cause.** The object began to tick only in memory. Until its next record, the shard saw no reason to give it a new owner.

**Fix.** The executor plans the first tick and writes a record when a release makes an object tick.

**Cost.** One record for each such object.

**Test.** `ChangedMemberTest.addedTickSurvivesFailoverBeforeItsFirstRun`.

## One defective object blocked a player's calls to all others

**Found by** a model testing the players' overrun budgets.

**Symptom.** A player broadcast four times to a guild in which one member's state made the method overrun. The healthy members got two messages.

**Cause.** The first version of the player's budget had 2 tokens for all objects, which one object could take.

**Fix.** A player has 1 overrun a minute on each object, and 5 on all. Each is half of the shared budget, and it takes five defective objects
to stop the player elsewhere. The error names the player.

**Cost.** One overrun stops that player's use of the function on that object for a minute.

**Test.** `OverrunBudgetTest.defectiveObjectsDoNotAffectAPlayersCallsToOthers`.

## A blocked log stopped a worker that kept its objects

Found by a model testing nodes. With its log collector paused, a worker ran nothing for 70 s, stayed ready, and ignored SIGTERM.

**Cause.** Loops wrote to standard error themselves, and so did the shutdown hook. The lease loop renewed an executor's leases
whether or not that executor ran.

**Fix.** Nodes log through a bounded queue. The shutdown hook and the exit after an `OutOfMemoryError` have timeouts. Whatever
stalls an executor, its leases are no longer renewed after 45 s without progress, which is twice the CPU time of the longest
permitted turn.

**Cost.** Lines are dropped while the queue is full, and a killed node loses those that are queued. A drain gets 17 s instead of
20 s, so that the whole exit fits into 20 s.

**Test.** `BlockedLogTest` and `StalledExecutorTest`.

The first fix only bounded the node's own shutdown hook. A real worker still did not exit, although the test did. The test now has
another hook that flushes standard error, and a timer halts the process.

## A worker without its compression library neither started nor exited

Found by a model testing nodes. With TLS and an unwritable `java.io.tmpdir`, the worker logged two warnings and never became
ready.

**Cause.** The library was first loaded in a connection's listener, whose errors Netty only logs.

**Fix.** A network that can compress loads the library when it is created, and the error names the directory.

**Cost.** None.

**Test.** `CompressionLibraryTest`.

## An exhausted creation limit delayed `onDisconnect`, and its end woke nothing

**Found by** a model reading the session code. Another reproduced it in the simulator, and found the second symptom.

**Symptom.** While a type's creation limit was exhausted, an object that a timer had created got no `onDisconnect`. When the limit ended
after 10 minutes, its due timers still did not fire.

**Cause.** The limit stopped the whole schedule, which also has the timers of sessions, and scheduled no wake-up.

**Fix.** The limit is a pause with an end, like that of backpressure. Neither applies to a session's timer, and an object wakes for one that falls due within the pause.

**Cost.** A stopped object is visited every 5 s.

**Tests.** `SessionReleaseTest.endsSessionWhileCreationLimitStopsTimers` and `firesHeldTimerOnceCreationLimitHasEnded`.

## One failed tick discarded all missed ticks

**Found by** two models, testing the core and scripts.

**Symptom.** After a 25 s pause of their worker, objects whose tick threw once during the catch-up lacked up to 55 ticks for good.

**Cause.** After a failure, the planned tick moved past the present instead of by one interval. The move was not logged either, so the
next owner took failed ticks for missed ones.

**Fix.** A failed tick consumes its own interval, and counts toward the limit of twice the normal rate. If its turn writes no record, a
record outside the turn saves the schedule, which leaves the object's version unchanged.

**Cost.** One record for each failed tick. `SetTicks` has a new field.

**Tests.** `TickCatchUpTest.failedTickDuringCatchUpConsumesOnlyItsOwnInterval` and `failedTicksDoNotRunAgainAfterFailover`.

## A feed dropped unacknowledged entries

**Found by** a model comparing the documents' promises. The behavior was documented, and a simulator test asserted it.

**How it showed.** When a group lagged by 16 GiB, or by the retention while a leader had under 10% free disk, the feed deleted its oldest
entries, also those of `ledger`.

**Cause.** Deleting was the only bound on a feed's size.

**Fix.** A feed never deletes what a group has not acknowledged. Beyond either limit its `append` returns the group's name, and the executor
stops the root of that chain on all objects of its type, as for [dead letters](../../decisions/store/dead-letter-limit.md). A timer of the feed renews the stop
while the lag lasts. Clients get `overloaded` with the group's name.

| Rejected on paper | Why |
|---|---|
| Fail the turn that publishes | A decided exchange and a refund publish too, and must not fail |
| Hold the appends in the feed's mailbox | The backlog would stop every chain of the shard, and the error could not name the group |
| Stop only the object that published | Each other object would still add an entry, so the size has no bound |

A model testing the first version found two faults. A consumer whose batch calls a publishing method could never catch up, so services may
call while the lagging group has a recent claim. And sessions end by timers, which were stopped with their type; they now ignore that delay.

**Cost.** Availability: an abandoned group now stops the methods, ticks and timers that lead to its feed, until it is deleted. The stopped
roots are in the executor's memory, so after a failover or a release each publishes briefly again. Session hooks are not stopped.
A consumer that claimed without acknowledging at first let services publish without bound. They now stop after a 16th of the limit per
acknowledgement (`StalledConsumerTest`). If the stalled batch itself needs such a call, an operator must then acknowledge it or delete the group.

**Test.** `QueuesTest.stopsPublishersInsteadOfDroppingEntriesWhileDiskSpaceIsLow`. On real processes with a nearly full disk, publishers stopped at 1.05 GiB, and resumed
after `deleteGroup`. The limit of 16 GiB uses the same code, and was not run.

## A forced collection outlasted the lease

**Found by** a model reading `HeapUsage`.

**How it showed.** On a worker with 6 GiB and 8 processors, 2.2 GiB of state and 26,000 handlers with 4 MB of garbage each forced no collection.
Once suspended handlers had retained enough to fill 60 to 80% of the heap, six forced ones took 0.9 to 1.1 s each. That exceeds the lease. The only
worker kept its registration, but a leader waits only 1 s for one of several.

**Cause.** Only a full collection tells whether [a script is filling the heap](../../decisions/scripts/memory-bombs.md), and it stops the renewals too.

| Option | Drawback |
|---|---|
| `-XX:+ExplicitGCInvokesConcurrent` | The watchdog waits for the cycle while the script allocates, and garbage in partly used regions still counts |
| No forced collection on a large heap | Garbage then fails correct turns, which is worse than a failover |
| **Announce the pause to the leaders** | Delays the failover of a worker that falls silent in the pause |

**Fix.** Before each forced collection, a renewal announces a pause of 1 s per GiB of heap. The leader adds that, up to 6 s, to the silence that it
tolerates, until the next renewal. The lease itself lapses as before, so fencing is unchanged.

On two workers with 6 GiB and three collector threads each, twelve forced collections then took 2.1 to 3.5 s, and no registration expired.

**Cost.** The worker's objects still wait for the collection, and for the leaders' answers for up to 10 ms per GiB. If its machine fails in the pause, they fail over up to
6 s later; a killed process is noticed as early as before. A leader that is elected in the pause does not know of it. Collections that the JVM begins are not announced.

**Tests.** `RenewalTest` in the simulator, and `ForcedCollectionTest`, which required no full collection and now requires that each is announced.
`WorkerNodeTest` checks that a worker registers for the announcements.

## A group that started before a topic's first entry was not stored

**Found by** a model testing clients.

**Symptom.** A consumer polled an empty topic and stopped. More than the retention was then published. On its return it got 10 of 40 entries and a gap.

**Cause.** A consumer could not create the feed, because `import` would then refuse an export with that topic. So its group was recorded nowhere.

**Fix.** A consumer creates the feed, which has the status flag `UNUSED_FEED` until its first entry. An import treats such a feed like an
absent object: it holds its inputs while it checks the file, and reserving the ID makes it absent. A feed that has reported a restore stays, because its
consumers have deleted their rows. An unused feed does not count toward `maxQueueCount`, so a consumer's topic names fail no script.

**Cost.** Each topic that is only consumed is an object. An import replaces the groups of such a feed with those of its line; a running consumer
creates its group again.

**Tests.** `QueuesTest.storesGroupThatClaimsBeforeTheFirstEntry`, and the three that follow it.

## Each reload for a handler snapshot restarted a long query

**Found by** a model reading the fix in [handler-snapshots.md](execution.md#other-handlers-traffic-ended-a-waiting-handler).

**Cause.** A client's query runs again under each new epoch. If other calls filled the log faster than the query ran, it never finished.

**Fix.** The reload waits for the queries that were suspended when it became due. It stops waiting when the log's excess reaches a 16th of
the heap, at most 128 MiB, so a query that outlasts that much traffic still starts again.

**Cost.** A longer log meanwhile.

**Test.** `SuspendedHandlerLogTest.reloadForHandlerSnapshotWaitsForQuery`.

## Other handlers' traffic ended a waiting handler

**Found by** a model reading the documented limits against the promises. Once others had logged 128 MiB, an estimated 90 s on the auction
house, a correct handler that slept or awaited a slow callee was ended. Timers, ledger changes and abandoned snapshots did not count, so
those could grow the log without a bound instead.

**Cause.** [Replay](../../decisions/scripts/script-replay.md) ran each step against the state at its position in the log, so the log could not be cut past the
oldest suspended handler.

| Option (only the last was built) | Assessment |
|---|---|
| Replace the deltas between two steps by their difference | Gains nothing for a loop, or for many handlers that began at different times |
| Record the result of every read, and return them in order | The sequence of reads differs between the compiler, the interpreter and versions |
| Record reads in every live step | Slows every tick, for a rare case |
| **Record the entries that each step read, during a replay, when the log has grown** | Chosen. It also applies to handlers that earlier versions suspended |

**Fix.** When the log is a 64th of the heap, at most 128 MiB, above four snapshots, counting all of its bytes, the object logs a request and is reloaded. That replay
records, for each step, the original values of the entries that it read (`ReadRecorder`). The next snapshot includes the suspended handlers'
entries, those reads, and the removed containers that the handlers hold (`HandlerSnapshot`), so nothing blocks it.

A load first replays such steps against nodes that have only the recorded entries (`PartialState`). Their deltas and fingerprints are
compared as usual. The snapshot is then decoded into the same nodes, so the handlers' references stay valid.

**Cost.**

- Each time, the object pauses for a reload, a replay and a snapshot. None of these was measured.
- A load that replays such steps decodes the snapshot on the executor's thread.
- Each node has one more reference, which each state access tests.
- A new section type in the object log, and one in the script's sections.

Two limits remain, both on the suspended handlers' own data: 128 MiB of arguments, responses and changes beside the oldest handler's, and
a 16th of the heap, at most 128 MiB, of recorded reads.

The first version reloaded at a fixed 128 MiB. A model testing the script engine found that this load exhausted a heap of 768 MiB, because it
holds the log several times. Hence the heap-relative threshold. So that the earlier attempt ends no handler earlier, one with too many reads is
cancelled only when the log's excess has reached the limit for reads.

**Tests.** `SuspendedHandlerLogTest` through the worker and the store. `HandlerSnapshotTest` compares handlers with random operations
against an object that is never reloaded.

## One held timer stopped all timers of an object

**Found by** a model testing the core.

**Symptom.** While a migration waited for a sleeping `patrol` handler, a 500 ms timer of another method stopped for 10 s. Sessions end by
timer, so `onDisconnect` could be delayed too.

**Cause.** The executor looked only at the earliest timer, and ran none if the migration held its method back.

**Fix.** It takes the earliest timer that is not both due and held.

**Cost.** While a migration waits, each visit of the object passes over its due, held timers.

**Test.** `MigrationTimerTest`.

## Idle objects made correct handlers fail with "cannot grow"

**Found by** a model running an overloaded world with small heaps.

**Cause.** An object stays in memory for 30 s after its last use, and counted toward the limits on growth meanwhile.

**Fix.** Near those limits, each executor sums once a second its objects that have no work and were unused for 1 s. Growth is allowed if it
fits without them, and all executors then release them. Releasing them ahead of need was rejected: a world of small objects between 35% and 50% of
its heap would reload them for nothing.

**Cost.** A scan of the active objects each second above 22% of the heap, and more activations while a worker is at a limit.

**Test.** `WorkerMemoryTest.releasesIdleObjectsInsteadOfRefusingGrowth`.

## The release of idle objects abandoned their snapshots

**Found by** a model testing the fixes of the worker. On a worker at its memory limit, the log of a 40 MB object grew by 11 MB with each small call.

**Cause.** The [early release](execution.md#idle-objects-made-correct-handlers-fail-with-cannot-grow) took an object 1 s after its last use, also during a snapshot. The chunks stayed in the log, and the next activation began again.

**Fix.** An object is not idle while it writes a snapshot.

**Cost.** For that time it counts toward the limit on the growth of others.

**Test.** `WorkerMemoryTest`. With the fix, the log in the original case stayed at 42 MB from the second call to the eighth.

## A healthy worker lost its lease when its renewal connection stalled

**Found by** a model that read [an earlier measurement](../../measurements/0.3.0/recovery-on-separate-machines.md). On separate machines with 8 vCPUs on shared hosts, one
healthy worker lost its lease at 112,000 commands/s, and three did at 228,000.

**Attempts.** Each ran `bench --stored-objects 1 --faults burst` with two bursts on one 32-core machine, with collection logs. No lease expired, and no check failed.

| Setting | Offered per second | Useful answers per second | Longest collection |
|---|---|---|---|
| Scale 1 | 98,000; 104,000 | 85,000; 70,000 | 290 ms |
| Scale 1, TLS, worker heaps of 1,100 MiB with two collector threads, bursts of 25 s | 69,000; 80,000 | 27,000; 31,000 | 652 ms |
| Scale 0.25, TLS | 52,000; 59,000 | 52,000; 59,000 | Under 500 ms |
| Scale 0.25, mesh | 55,000; 60,000 | 55,000; 59,000 | Under 500 ms |

The generator shares the cores, and could offer no more. Only the first two settings overloaded the cluster.

**Cause.** Renewals have their own threads and connections on both sides, so they wait behind no other traffic in a process. They are a thin stream, however, in which TCP
repeats a lost packet only after a timeout that doubles from 200 ms. In the simulator, holding back only that connection for 1.4 s, as three losses do,
expired the lease although the data connection was healthy. This fits a saturated network, but no capture shows that it caused the earlier expiries.

| Option | Drawback |
|---|---|
| Count the worker's data frames as signs of life | An executor stops sending when its lease lapses, so this adds only 0.4 s |
| A longer timeout | Delays every failover of a paused or unreachable worker |
| A second renewal connection | It is as thin as the first |
| Always renew on both connections | Doubles the renewals |
| **Renew on the data connection while a renewal is unanswered** | That connection gets no permit while a sequencer is 100 ms behind, so both can still be late at once |

**Fix.** The lease loop has a stream of its own in the data connection, and sends a `FallbackRenew` there with each renewal whose predecessor is unanswered.

- It is as safe as any renewal: the leader extends its timer before it answers, and the worker counts from the send time. Both keep the later deadline, so order does not matter.
- Only one is outstanding, and it leaves with the second unanswered renewal. A worker that hears nothing therefore falls silent no later than before.
- The leader answers at once, or says that it cannot. Waiting for a quorum would have displaced the renewals that wait on the other link.
- The first version let a late renewal cancel a [pause](execution.md#a-forced-collection-outlasted-the-lease) that a later one had announced. The leader now keeps the report that was sent last.

In the simulator, a successor had the object 0.5 s after a kill, 1.1 s after a pause and 1.3 s after a one-way partition, both with and without the fallback.
A worker that is killed while its renewal connection is stalled counts as silent, which took 1.1 s. 3,000 seeds passed.
On real processes, a proxy held back one worker's renewal connection for 5 s. That caused three expiries with 0.3.0, and none with the fix.

**Cost.** One message type, and one link per worker and shard. A worker whose connections both stall for a second still loses its leases, because that cannot be told from a pause.
The bursts on separate machines were not repeated.

**Test.** `RenewalTest`.

## Objects without a backlog reduced a busy object's share

**Found by** a model testing the fix for [a multiplied stall](execution.md#one-slow-turn-stalled-an-executor-once-for-every-busy-object).

**Symptom.** Beside an object with turns of 100 ms, one with a backlog of short turns got only a small part of the time, once many other objects received a few empty messages.

**Cause.** An object may run as long as the last round's mean visit, and the other objects' short visits lowered that mean.

**Fix.** The mean of the objects that still had inputs counts if it is longer. All repeated visits of a round together still last no longer than the previous round's visits.

**Cost.** The other objects wait up to twice as long for their turn.

**Test.** `TimeShareTest.objectsWithoutBacklogDoNotReduceTheShareOfOneWithShortTurns`.

## Loading objects exhausted a worker's heap

**Found by** a model testing the script engine. A worker with 512 MiB ran four objects of 20 MB with large writes and sleeping handlers.
After a restart it exited with `OutOfMemoryError`.

**Cause.** Each log had 65 MiB, and nothing limited what loads took:

| Memory | Fix |
|---|---|
| Each executor read logs for each shard, and preloads needed no credit | Logs that are loading share an eighth of the worker's heap. A larger one loads alone (`WorkerMemory`) |
| A slow read was repeated at other replicas, and all copies were kept | One copy of a large log is kept (`LogFetcher`) |
| A load held the log as segments, sections and entries, and the snapshot in a buffer that doubled | Each form is freed as the next is made |
| Every container that the log had ever defined stayed until the end, at up to 40 times its encoded size | A scan finds the last delta that names each, and the others are freed (`NodeUses`) |
| A log could reach four times the state, whatever the heap | A snapshot begins after an eighth of the heap at the latest |
| A snapshot that began before a replay decoded a second state | It waits for the replay |
| The timer wheel kept a discarded object's state for 5 s, beside its reloaded one | The state is dropped at once |

A log's length does not tell how much heap its state needs. So a large load also measures the heap before it reads the log, and after each MiB that
it decodes (`HeapGuard`). If reachable data would pass 85%, the worker releases its idle objects and gives the lease back, and the shard places
the object again. A quarantine was rejected, because another worker may have room.

**Cost.** Large objects fail over one after another. Deltas beyond a 512th of the heap are parsed twice. An object of over a 16th of the heap
writes snapshots more often. An object that fits no worker does not answer, and is tried again every few seconds. None of this was timed.

**Tests.** `LogLoadMemoryTest` in a small JVM, and `WorkerMemoryTest` in the simulator.

On real processes, a large object's successor was paused 12 times between its grant and its first answer, for 0.7 or 3 s. All 22,038
acknowledged increments took effect once, no read was stale, and the sleeping handler remained.

## The limit on loads declined an object within the limits

**Found by** a model testing the [budget of loads](execution.md#loading-objects-exhausted-a-workers-heap). An object of 85 MB with large writes and a sleeping handler stopped answering
on a worker with 512 MiB, which declined each reload for its handler snapshot.

**Cause.** A load holds the log beside the state. With the log that a handler retains, that needed over 72% of the heap, and loads had the limit of scripts, 70%.
A release also kept a discarded object reachable through its oldest suspended handler, so a reload could have the old state beside it.

**Fix.** A load may fill 85% of the heap, and a discarded object is removed from its release's ring of handlers.
Freeing the log during the replay was rejected, because a replay that diverges begins again in another mode.

**Cost.** Other turns have less free heap during such a load. A load that needs between 85 and 100% can still be declined, although 0.3.0 attempted it.

**Open.** With a limit of 96%, a load that needs 90% succeeded in an otherwise idle JVM, and the guard still ended repeated loads in time. That was not kept:
each other executor's turn may allocate a 16th of a nearly full heap, so one correct turn could then end the worker. No limit helps a load above 100%.

**The callers' error.** In the simulator, calls to such an object timed out, mostly with "the call may have been executed". A worker that has been declining an object for 5 s now
fails its waiting calls with `unavailable` and a message that names the heap. The first decline still fails none, because another worker may have room.
A call that times out before the second decline, which took up to 12 s, still gets the general error.
A model reviewing this found that a decline counted for 60 s even after a successful load, so the next one failed calls at once. A successful load now clears it.

**Tests.** `LogLoadMemoryTest`, `MemoryLeakTest` and `WorkerMemoryTest`. `guardAdmitsLoadThatNeedsNineTenthsOfTheHeap` is expected to fail.

## An outage of over 60 s lost its ticks

**Found by** a model comparing the documents with the promises. A restart of the full world took up to 80 s.

**Symptom.** After a 90 s outage, an object continued at the normal rate, and its missed ticks never ran. A release with another
`tickIntervalMs` discarded missed ticks too.

**Cause.** A schedule restarted after 60 s without a tick. That threshold also had to stand in for knowing about pauses and restores.

**Fix.** Pauses and restores are now [recorded](execution.md#paused-ticks-ran-after-a-failover-and-a-pause-dropped-late-ticks), and an object catches up after any stop of up to an hour. A new
interval applies from the first tick that has not run. While a type has no `tick`, no tick is planned, so adding one again causes no backlog.
A limit remains, because a development world that was stopped overnight would otherwise run at twice the speed all day.

**Cost.** Ticks run at twice the rate for as long as the outage lasted, also after an upgrade or a quarantine. The catch-up can therefore
take longer than 60 s. The `long-stop` scenario, which required that ticks were skipped, now requires each of them.

**Tests.** `TickCatchUpTest.catchesUpAfterOutageOfOverAMinute`, `releaseWithAnotherIntervalKeepsTheBacklog` and
`periodWithoutTickFunctionCausesNoBacklog`; `ScheduleTest.catchesUpAfterAStopOfAnHour`.

## Chains from another executor failed an object's other calls

**Found by** a model reading `AdmissionControl`. Another reproduced it in the simulator.

**Symptom.** Objects on one worker called 20 objects of another at twice its capacity, with turns of 40 ms. Direct calls of those 20 objects, which need 8% of the time, waited
behind the messages. In 40 s, 61 of 80 timed out unexecuted or were rejected.

**Cause.** Messages are never rejected. The store stops their roots by the length of an object's queue, which slow turns on many objects reach only after minutes of work.

**Fix.** `LateChains` applies the rules for clients' late calls to the messages of commands. Under overload it stops the roots of late messages until the backlog has drained,
unless their function has a small share of the time, or such chains use less than half of the executor's. Their time also counts when a direct call's share is judged.
Stopping the method for the whole type would have rejected its calls on healthy executors too.

| Load, for 40 s | Failed direct calls of 80, before | After |
|---|---|---|
| Twice the capacity, 20 roots | 61 | 0 |
| Twice, 200 roots | 14 | 0 |
| Four times, 20 roots | 54 | 8 |

**Open.** A burst may queue for 5 s before anything is stopped. At four to eight times the capacity that can be more work than a call's timeout, and inputs run in arrival order.
By reading, a root that calls only once is stopped too late.

**Cost.** Such commands get `overloaded` for up to 0.75 s after the backlog has drained, also if they would call another executor next.

**Tests.** `TimeShareTest.overloadByChainsOfAnotherExecutorFailsNoOtherMethod`. An eightfold case is expected to fail.
The first test was corrected: 7 of its 20 objects had moved to the second worker, and it charged their turns to the first, outside any turn.

## An overload by nested calls rejected an unrelated method

**Found by** a model testing the fix for [starvation under overload](execution.md#long-turns-starved-other-objects-and-functions).

**Symptom.** A cheap method called an expensive one of another object, at twice the executor's capacity. A method that used 8% of the time was rejected.

**Cause.** `AdmissionControl` compared only the time of the called functions' own turns.

**Fix.** From its first late call on, a function is also charged with the turns that descend from it on the same executor.

**Limit.** Chains that begin on other executors are [stopped separately](execution.md#chains-from-another-executor-failed-an-objects-other-calls).

**Cost.** One map lookup per nested turn while calls are late.

**Test.** `TimeShareTest.overloadByNestedCallsRejectsTheMethodThatMakesThem`.

## Paused ticks ran after a failover, and a pause dropped late ticks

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

## One player made a method fail for everyone

**Found by** a model reading `OverrunBudget`.

**Symptom.** A player passed an argument that made a method exceed its limit, twice on each of five objects. In the simulator, the method then
failed for another player too. Two such calls were enough for one shared object.

**Cause.** Overruns had budgets only per object and per function, which all callers share.

**Fix.** A chain carries the player that began it, and each player has a budget per function of [half the shared ones](execution.md#one-defective-object-blocked-a-players-calls-to-all-others).
Overruns beyond the player's budget, which handlers that were already suspended
can cause, count only against the player.

Timers and exchange hooks begin chains of their own, so a timer, a reservation and a pending hook store the player too. A timer waits for its
player's budget instead of failing, because others may depend on it.

Several players, or the ticks of several defective objects, could still keep a shared budget empty. So a player or object that has overrun in
the last hour leaves a reserve in it. An allowance for every caller was rejected: a bad release would stall the executor for a second per caller.

**Limit.** First overruns can use up the reserve: ten players or objects at once (three for a tick) stop the function for 4 s, and two players on one
object stop it there for a minute. Nothing tells that apart from a bad release or a defective object before the function has run.

**Cost.** Calls, sends, suspended handlers, timers and exchanges of a player's chain store the subject. After one overrun of `onGiven` or `onReceived`,
that player's further legs on the object leave dead letters for a minute, or [are refused](exchanges.md#one-refused-exchange-disabled-ongiven-while-exchanges-kept-committing); it took two before. An export omits a timer's player.

**Tests.** `OverrunTest` and `OverrunBudgetTest`.

## Callers of a quarantined object waited instead of failing

**Found by** a model checking the simulator's states.

**Symptom.** With 3.6 MB of responses waiting for a quarantined object, a call from another object got no answer until the quarantine ended.

**Cause.** A request must not overtake an earlier response, so the leader delivered none while responses were in the backlog.

**Fix.** Requests to a quarantined object pass that backlog, and do not count as congestion. If the quarantine ends before such a request is consumed,
the leader delivers all waiting responses ahead of it again.

Exchange steps share the responses' backlog, so exchanges with the object waited too. During a quarantine, the leader therefore keeps a second
cursor over that backlog, which skips responses. A third kind of queue would have changed the stored keys, and an unlimited window would
have sent every response to the worker at once.

**Cost.** A reader thread reads each stored response of a quarantined object, once per leader.

**Tests.** `QuarantineBacklogTest`.

## Responses to quarantined objects stopped their executor

**Found by** a model testing the core.

**Symptom.** Four quarantined objects each awaited a 15 MiB result. No other object of that shard and executor answered, also after a restart.

**Cause.** The executor held the responses unconsumed, so they filled the delivery window that all its objects share.

**Fix.** The executor discards a response to a quarantined object with open work. The store keeps it, and the activation after the quarantine gets it
again. Such an object's inputs therefore take none of the shared window. If its handlers are cancelled, it is activated anew, and consumes the responses.

**Cost.** These responses are delivered twice.

**Test.** `QuarantineBacklogTest.waitingResponsesDelayNoOtherObject` and `consumesResponsesOnceTheHandlerIsCancelled`.

## Many large query results failed their executor

**Found by** a model reading the code, and again by a model testing the core.

**How it showed.** Concurrent queries whose results had over 160 MiB together failed the executor, so all its objects failed over.

**Cause.** An executor put every answer that waited for a frame into one message, and the transport throws above the frame limit.

**Fix.** A shard's turns stop while 4 MiB of answers wait, as they do for uncommitted records. Splitting the message would have left the
worker's memory unbounded.

**Cost.** After a large result, that shard's turns on the executor wait for the next frame.

**Test.** `OutputBudgetTest.executorSendsLargeAnswersAFewAtATime`.

## A query with large responses reloaded its object for ever

Found by a model running the tests. After handlers were saved in a snapshot earlier on small heaps, a query that collects 5 MB
never finished on a heap of 128 MiB.

**Cause.** The oldest handler's own responses counted as log that a snapshot could drop. The reload for that snapshot restarts a
client's query, which then collects them again.

**Fix.** No suspended handler's own data counts.

**Cost.** None.

**Test.** `ClientRequestTest.logsQueryThatOutgrowsTheLeadersMemory`, unchanged.

## A retry loop blocked its executor

**Found by** a model testing the core.

**Symptom.** A handler retried a payment that its own balance could not cover. No other object of the executor answered for 100 s, and
after a failover the next executor stopped too.

**Cause.** An exchange or destruction that needs no other object resumes its handler in the same turn. Nothing limited the number of such
steps, and the limits of scripts apply to each step alone. Thousands of exchanges begun in one step, or a `commit` that begins the next
exchange, extended a turn in the same way.

**Fix.** After two such steps, a turn admits more only up to 256 or 10 ms. A later response becomes a message to the object itself. A later
exchange is recorded as an attempt that awaits a retry, which the object sends to itself, so a failure of its handler still aborts it.

**Cost.** Postponed exchanges take one more round trip through the store. No format changes.

**Test.** `LongTurnTest`.

## Each reload appended another snapshot

**Found by** a model testing the core. An object had 16 MB of state and a sleeping handler. Every refused call with a `finally` reloaded it
and added 16 MB to its log, until a store node and the worker ran out of memory.

**Cause.** A snapshot cannot end while an older handler is suspended, and only memory recorded that it was written. After any load,
also by a failover or a move, the log was still too long, so the next one began.

**Fix.** A load reads the handler ID in the first chunk of the latest unfinished snapshot, and begins no other while a handler
with a lower ID remains. Resuming that snapshot was rejected: a shard ends only a snapshot of the current lease.

**Cost.** The state is written once more when the handler has ended. The format is unchanged.

**Test.** `SuspendedHandlerLogTest.reloadDoesNotRepeatBlockedSnapshot`.

## A removed container was logged whole in every turn

**Found by** a model testing scripts. A handler swapped a queue of 0.5 MB out of the state and drained it with one `shift` per turn. After
589 of 2,000 turns it had logged 256 MiB and was ended, and the other letters were gone.

**Cause.** A delta referred by ID only to attached nodes, because the reader's snapshot may lack any other. Each change of a removed
array, object, `SortedMap` or `ByteArray` wrote its whole subtree.

**Fix.** A reader keeps every node that it has seen until the load ends, so it lacks only those that were detached when its snapshot
began. Each snapshot now begins a generation, and a node records the last one in which it was written or removed. It is written in full
at most once per generation. A replay does not know when snapshots began, so it takes each choice from the bytes of the logged delta.
The same rule replays the deltas of earlier versions.

**Cost.** Four bytes in each node. Earlier versions cannot replay such a delta.

**Test.** `RemovedContainerTest`. `StatePropertyTest` checks held and removed containers under reloads and chunked snapshots.

## Ticks ran for a period without a `tick` function

**Found by** a model testing the longer catch-up.

**Symptom.** A release removed `tick` for 20 s. The next restored it, and the worker died before the first tick. The 20 s were caught up.

**Cause.** Removing `tick` or changing its interval replanned the tick only in memory.

**Fix.** Binding a release whose interval differs from the schedule's writes a record.

**Cost.** One record for each such object.

**Test.** `TickCatchUpTest.releaseWithoutDueTicksCausesNoBacklogAfterFailover`.

## One handler's replay stopped its executor

**Found by** a model testing scripts. A handler computed for 100 s in short turns and then slept. After a restart, calls to the other
objects of its executor took up to 177 s, while the executor kept their leases.

**Cause.** The first step after a load replayed all saved steps within one turn. Only each step had a CPU limit.

**Fix.** `HandlerReplay` applies one log entry per call. `ActivationDriver` calls it before the object's first turn, until the scheduler's
slice ends, and then queues the object with the other resumptions, which get at most half of the time. No message is delivered locally to
such an object. A limit on a handler's total CPU time was rejected, because it would end correct handlers.

**Cost.** An object now replays when it is loaded, not at its first step, so `inspect` waits for that too. The object itself is still
unavailable for as long as its replay takes.

**Test.** `SuspendedHandlerLogTest.otherObjectRunsDuringReplay`.

## Service responses kept an object locked for good

**Found by** a model testing recent fixes.

**Symptom.** An object that an exchange had locked received 1 MiB of service responses before the decision. It never answered again, also after a restart.

**Cause.** The [fix for congested callers](gateway.md#a-congested-caller-stopped-a-service-for-everyone) moved those responses into the delivery window of responses and exchange steps.
A locked object still held all of them back, like calls, so the step that ends the lock waited behind them.

**Fix.** The limits on the responses that a lock holds back apply to them too. Beyond those, the object takes the response and sends its outcome to itself.

**Cost.** As for a call's response, that message is written again and again until the lock ends.

**Test.** `QueuesTest.responsesToLockedCallerDoNotBlockTheEndOfItsLock`.

## One slow turn stalled an executor once for every busy object

**Found by** a model testing the fix for [starvation under overload](execution.md#long-turns-starved-other-objects-and-functions).

**Symptom.** Beside 30 objects with backlogs, one turn of 0.4 s delayed an unrelated exchange by 10 s.

**Cause.** `RunQueue` let every object run as long as the round's longest visit, which can also be a collection pause.

**Fix.** An object runs as long as the last round's mean visit. One long visit thus prolongs the next round by its own length at most.

**Cost.** Beside one object with long turns, an object with short ones gets about a third of the time instead of half.

**Test.** `TimeShareTest.oneLongTurnDoesNotProlongTheVisitOfEveryBusyObject`.

## Long turns starved other objects and functions

**Found by** a model that ran `chaos --scenario overload` beside other fault runs.

**Symptom.** One object did not answer the liveness check within 60 s. With 12 such runs on 32 cores, seeds 905001 to 905012, two failed,
and the others needed 44 to 74 s for both parts of the check. An expensive call then takes about 200 ms.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Objects took turns by visits. A visit of short turns ends after 1 ms, but a long turn cannot be interrupted, so a busy trader got 1 ms for every 200 ms of each counter | An object with further inputs stays first in its `RunQueue` until it has run as long as the last round's [mean visit](execution.md#one-slow-turn-stalled-an-executor-once-for-every-busy-object) |
| An overloaded executor rejected every late call, so a rare, cheap method was refused as often as the one that caused the overload | `AdmissionControl` exempts a function with less than half of an equal share of the time |
| An inspection waited for a round of other objects' calls | An operator's request schedules its object like a message. The order in the mailbox is unchanged |

The last two alone did not help: 3 of 12 runs failed, each on a trader. With all three, the same 12 runs passed, and the check took 8 to 21 s.

**Rejected.** Deferring an object after a long visit, by rounds, would turn one collection pause into many seconds on an executor with
thousands of objects. Letting inspections overtake an object's own calls would reorder what clients have pipelined.

**Cost.** After a long visit or a pause, the objects with a backlog may together run for that long too. Calls of an exempt function wait instead of failing.

**Tests.** Three cases of `TimeShareTest`, each of which failed without its fix.

The longest visit was [later replaced by the mean](execution.md#one-slow-turn-stalled-an-executor-once-for-every-busy-object). The 12 runs passed again.

## An unawaited sleep stopped an object's ticks

**Found by** a model testing scripts.

**Symptom.** A tick with a timeout, `Promise.race([call, ctx.sleep(10_000)])`, ran 3 times in 30 s instead of 15.

**Cause.** The next tick waited until the previous tick's handler had ended, and a handler lasts while any of its operations is outstanding.

**Fix.** The next tick waits only until the function has returned or thrown. The activation keeps the ID of that one handler, so a late
step of an earlier tick cannot release a later one. A load finds the ID among the handlers that have not replied.

**Cost.** The handlers of such ticks now overlap. While an earlier one is open, `ctx.destroy()` is refused with `busy`, as for any other
handler; `ctx.destroy({whenIdle: true})` is not.

**Tests.** `TickCatchUpTest.returnedTickWithOutstandingSleepDelaysNoTick` and `endOfEarlierTickHandlerStartsNoTickDuringLaterOne`.
