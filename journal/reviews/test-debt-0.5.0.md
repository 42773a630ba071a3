# Tests that had been relaxed, and their restoration

By a model that wrote neither the code nor the changes. The [check of scale-out](independent-check-of-scale-out.md#changed-tests) had judged these tests weaker than before.

| Test | What had been lost | Now | Result |
|---|---|---|---|
| `SlowWorkerTest` | A worker with a round trip of 60 ms had to be left in 5 s. Its replacement allowed 25 s, and checked neither the calls' latency nor expiries | The replacement checks both again. The old case is back | The old case is an expected failure: the delay of 20 s keeps steal time from evacuating workers, but a steady delay could be told from that by its minimum |
| `PlacementTest` | The hot objects' turn cost had been raised from 170 to 210 µs | Both costs run, and no object may move for 35 s instead of 6 | Found the three defects below. 170 µs is an expected failure: that load is at the edge of the tolerance |
| `RecoveredSessionTest` | A recovery while an attachment was still in an outbox | A case of its own. The attachment was seen to be resent | Passes |
| `simulate --moves` | No change of the shards began while a minority stayed faulty | Moves and removals continue then, and additions if every store node hosts every shard | Passes |
| `SimulatedBackup.checkCut` | One bound of a channel was skipped for good once a shard ID had been reused | The bound is the position at which the earlier shard with that ID left the channel | Passes |
| `LeaderInvariants` | While a backlog was forwarded, any object's message could be missing from the queues | Only the forwarded objects are exempt | Passes |
| `ClockedConnectionTest.boundsTheInputOfAStalledStream` | Removed with the streams. Each thread now has its own socket, whose bound had no test | `FramedConnectionTest` requires that a connection closes at that bound | Passes |

Commit b760d6bf restored `VolatileFaultTest`, `PlacementPlannerTest` and `VolatileStateTest` exactly: the same seeds and assertions as before they were relaxed, with the two failing cases
as expected failures.

## Hot objects kept moving under a steady load

With either turn cost, the two hot objects changed executors again every 12 to 25 s, and 199 other objects made room each time. The test's 6 s had been too short to show it.

| Cause | Fix |
|---|---|
| An executor's speed was its load per object, measured from a load of 5%. That is mostly fixed overhead, so an executor with twice the objects seemed twice as fast, and attracted the hot object | Below 20%, it is measured only near the mean object count. A first attempt raised the 5% to 15%, which hid a slow executor among lightly loaded ones; `PlacementPlannerTest` caught it |
| The first two reports of a hot object counted as ordinary load, so its executor seemed four times as slow. Both hot objects left the executor that had just been emptied for them | A report with a hot object does not count toward the speed |
| With those fixed, two hot objects on one executor were not separated: a cold destination counted as slower, although the source was as cold | The factor applies only if the source is warm |

## Later changes after a failure

| Test | Change | Review |
|---|---|---|
| `TicksAndTimersTest.longStopCausesNoTickStorm` | Half of the objects move right after the restart. At most two of those may have a tick 15 ms late instead of 5 | Acceptable, but slightly weaker. The added listing shifted the timing, so the failing case no longer runs |
| `IndexSimulation` | The check for leftover rows caught a planted defect first, and ended the seeds. Its failure is now reported after all seeds; assertions and seeds are unchanged | Below |
| `check-index-features.mjs`, `check-indexes.mjs` | Three cases expect the documented behaviour, and one expected log line is ignored | Below |

## Review of those changes

By a model that wrote neither the code nor the changes.

| Change | Verdict | Action |
|---|---|---|
| `TicksAndTimersTest` | Weaker: no case required all 200 objects to be within 5 ms | `longStopCausesNoTickStorm` requires that again, with one worker, so that nothing moves. The case with handoffs stays beside it |
| `IndexSimulation` | As strict. Every seed runs every check, and a failed cleanup still fails the test | |
| `check-index-features.mjs`: canary; order of keys | As strict. The product now refuses such a canary, which the case requires. The corrected order is that of JavaScript's `<` | |
| The same: a job during a migration | Weaker: it retried any letters, and did not require that none remain | It requires letters for exactly the two waiting objects, and none after the retry. It passes |
| `check-indexes.mjs` | As strict. The ignored line is the documented error of a find during a build; pages and jobs are checked as before | |
| `ShardMap.creationId` | Right for workers and gateways: every derived map keeps it, and only one node draws it. **Store nodes did not compare it** | [Fixed](../bugs/0.5.0/recreated-cluster.md#store-nodes-did-not-compare-the-creationid) |
| The announcement of pauses | Right. It delays only the leader's expiry, never a worker's own deadline. A renewal that was overtaken cannot withdraw it, and it adds one renewal per collection | |

## Changes after 9d1df9cc

By the same model, from every removed line of a test, checker or fixture in the diff.

| Test | Change | Verdict |
|---|---|---|
| `SlowWorkerTest` | The expected failure at 60 ms is a regular case, with 30 and 120 ms. The test that asserted the opposite has an irregular delay | Stricter |
| `PlacementPlannerTest`, `PlacementTest` | 300 seeds instead of 99, and no expected failures | Stricter |
| `FailoverTest.sendsLogsOfKilledWorkerBeforeItsLeaseExpires` | It failed under the lease of 160 ms. It observes at 110 ms instead of 170, and allows 200 ms instead of 300 | Stricter |
| `chaos`: `MIN_FAILOVER_MILLIS` | Follows the lease, from 125 to 80 ms | Right: it is the least time of a failover, by which a scenario recognizes one |
| `HealthComparisonTest` (new) | Before it landed, it came to count the workers that were ever marked, instead of those marked at the end | Stricter on false marks. It does not require that a lossy zone's workers stay marked |
| `SlowProcessorTest` (new) | Its quiet periods were cut from 3,600 to 900 simulated seconds, although it passed | Acceptable; it shows 15 minutes without a transfer, not an hour |
| `AdmissionLimitTest`, `UnsavedBudgetTest`, `ConnectionGroupTest`, `LeaderPolicyTest`, `ReleaseCheckTest`, `FakeStore` and others | New cases, parameters and routes of fakes | The earlier cases have the same inputs and assertions |
| `fault-load`: `checker.mjs` | A missing object is a violation instead of a crash | As strict |
| `fault-load`: `check-index-features.mjs` | It waits for a readable cut instead of a file that precedes it | The wait was wrong; as strict |
| `fault-load`: power loss (new) | Its first version kept the cluster down for four fifths of a run, so requests passed their 150 s. It now requires them to end within 60 s of each restart | The first version was wrong, and the new limit is stricter. But a second cut just after readiness, while retries drain, does not occur in it. **Weaker in that case,** until the fault `power-loss-twice` restored it |
| `fault-load`: `check-resize.mjs` | It repeats `shard add` for 60 s while the case itself has a store node down | The test was wrong; as strict, since any error but that documented refusal still fails it |
| Reproductions of 0.4.0's faults | They expect the results of the first-turn rule, and a gap after an import | As strict: each expects one exact result |
| `bench`: Recovery | The warm-up sends 15,000 probes instead of 1,000, and the scrape comes 0.5 s later | The definition is the same, but both can lower the figure. Only builds under the same generator are comparable |
| `bench width`, `bench views` | Shorter defaults, random payloads, other HTTP and WebSocket clients | The same checks; the figures are not comparable with earlier ones |

That model's own changes: the recipes' tests moved from the page into files, and the fake peer of `DuplicateNodeTest` sends a provisional map, because one with another `creationId` is now refused. A second model read that change: it alters only the peer's setup, and no assertion.
