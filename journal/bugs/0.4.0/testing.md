# Bugs found for 0.4.0: testing

## The benchmark accepted missing objects and ticks

**Found by** a model that compared the tests with their earlier versions.

**Symptom.** `bench` went on once 99.5% of the ticking objects had been placed for 5 s, also after a restart. If late ticks still ran
30 s after the load, one tick per object satisfied the final check. An object that never resumed, or lost ticks, could thus pass.

**Cause.** Both were added so that large or slow fleets could finish a run. Some objects are always moving, so the workers' gauges
may never add up.

**Fix.** If the gauges stay just short, each ticking object must appear in a listing of the active objects. After the load, the benchmark
waits for as long as the backlog of ticks shrinks, and then applies the full lower bound to every object.

**Cost.** An overloaded run takes longer. One on a machine that cannot run the ticks even without commands now exits with 1.

**Tests.** `PlacementProgressTest.waitsUntilEachObjectHasBeenActive`, `TickStatusTest.waitsForALongCatchUpWhileItsBacklogShrinks`.

## Pages that contradicted each other

A model listing the documented promises found statements that could not both be true. In these six the code was right, and one
page was outdated or omitted an exception.

| Wrong statement | What the code does | Corrected |
|---|---|---|
| Upgrades after 0.2.0 are rolling | Nodes of 0.2.0 and 0.3.0 refuse each other, so that upgrade needs a stop | `CHANGELOG.md` |
| `call_id_conflict` holds for every attempt with the ID | `CallDispatcher` compares each attempt's digest, so the original method and arguments still get their outcome | `api.md`, `clients.md` |
| Ticks that have waited 1 s get half of an executor's time | `Scheduler` gives commands three times the time of ticks, however late those are | `execution.md` |
| A handler past a limit always runs its `finally` | `HandlerRunner.cancelHandler` runs no script on a quarantined object | `guarantees.md` |
| All timers continue during `ticks pause` | `TurnRunner` defers those of an imported object that has had no input | `cli.md` |
| `not_found`, `forbidden` and `script_error` must never be retried | With `retrySafe` the call ID is unused. The libraries report the error, and the application may repeat the call | `api.md`, `websocket.md` |

The changelog of 0.3.0 also omitted that 0.2.0's "A client's call overtakes nothing" was withdrawn.

Only text changed, so there is no cost and no new test.

## Four wrong answers of the example game

Found by a model testing the pages. With 100 gold, a bid of 51 after one of 50 was refused. `inventory` showed old health. `list
helmet 1 000` listed for 1 gold. A double click on an exit moved twice.

**Cause.** Transfers are not netted, so the refund could not fund the bid. Health recovers without an event. Surplus words were
ignored, and every click counted.

**Fix.** The highest bidder pays the difference, `inventory` reads the status, a command with a price refuses surplus words, and
an exit ignores a double click's second click.

**Cost.** None.

**Test.** `example-game.test.js` and `game.test.js`.

## Tokens and the ports of killed workers

A model reading the journal listed an open finding: another program that binds the port of a worker that `bench`, `demo` or
`chaos` has killed gets the admin token. Another model reproduced it with `bench` of 0.3.0: it killed a worker, listened on its port and got an admin token.

### Cause

Most of it had been fixed since: `demo` and `chaos` keep their workers' ports bound, and `bench` removes a worker's URL before it
kills it. Two gaps remained. A worker that `chaos` adds during a run had no reservation, and `bench` had none at all, so it was
exposed if a worker died by itself.

### Fix

A cluster with reservations also reserves the port of each added worker, and `bench` reserves the ports of the workers that it
starts.

### Cost

One socket per worker in the tool's process. Workers that were running before `bench` began, or that belong to another
installation, are protected only by the removal of their URLs.

### Test

`WorkerPortsTest` and `BenchPortsClusterTest`.

## The trade window recipe accepted a future version

**Found by** a model testing exchanges.

**Symptom.** A seller offered 100 arrows at their version plus 15. After the buyer had accepted, the seller split off 99 and made calls until
the stack had that version. The buyer paid for 100 and got 1.

**Cause.** The recipe took each item's version from the seller's client. The runtime cannot notice that: at the decision, the version is current.

**Fix.** `offer` reads each item's description and version itself, and the window shows those to both sides.

**Cost.** One query for each offered item. Worlds that copied the recipe must copy it again.

**Test.** `test/trade.test.js` in `docs/recipes.md`, which `ScriptTestingTest` runs.

## The quest recipe never paid a hero who could not receive

**Found by** a model testing clients.

**Symptom.** A hero's `canReceive` refused the reward. The quest stayed completed and kept the gold, and a retry of the dead letter did nothing.

**Cause.** The recipe saved the status before an exchange that it attempted only once.

**Fix.** A timer repeats the payment, and the exchange's `commit` cancels the timer.

**Cost.** Worlds that copied the recipe must copy it again.

**Test.** `test/quest.test.js` in `docs/recipes.md`, which `ScriptTestingTest` runs.

## Fault tests failed on two slow cores

**Found by** CI, in a run whose steps took about 1.4 times as long as usual. `hot-swap` had an `overloaded` attempt, the ticks of `cold-start` did not catch up in 60 s,
and its 600 remaining objects then delayed `scale-out`. No run lost or repeated anything.

**Cause.** Six restarted JVMs saturate two cores for about a minute under the scenarios' fixed load. A catch-up takes as long as the lag, so it cannot end in 60 s once
restart and warm-up together take longer than that. It was no regression: on two pinned cores `GuaranteesClusterTest` took 332 s at 649c656e and 339 s at f8c3a582.
The profile is flat: stores use 46% of the time, workers 36% and the test 18%, and compilation is about a fifth of each.

**Changes.** Loads, seeds, limits and conditions are unchanged.

- The final check polled 64 late objects five times a second, four times the scenario's load. It now waits for half of an object's lag.
- Small clusters compile at a tenth of the usual thresholds, and use the serial collector for their 512 MiB.

Seconds, two runs each, on pinned cores of a busy 32-core machine, with a real-time loop taking a part of each core:

| Part taken | Scenario | Before | After |
|---|---|---|---|
| 15% | The whole class | 430, 439 | 400, 411 |
| 20%, on a busier machine | `full-restart` | Failed after 180, 221 | Passed in 86, 120 (with huge pages) |
| The same | `hot-swap` | Not usable after that failure | Failed twice |

**Remaining.** The gain is small. On cores of about half the usual speed, these tests still fail.

**No gain.** Intervals of 10 to 50 ms between log entries, less inlining, a larger code cache, and synchronous compilation. Higher thresholds made it worse.

## No craft succeeded in some simulator seeds

**Found by** a model running many seeds. Seeds 710886 and 9060153 failed the coverage check.

**Cause.** The workload, not the system. A craft takes one of the six latest consumables, including the products of refused crafts, so
refusals cause further ones. In seed 9060153, 43 of 59 crafts named such a product. The other 16 found their ingredient consumed, used, moved or
not yet created, or were meant to be refused.

**Fix.** The random operations and the check are unchanged. After them, each seed crafts from an item that no other operation names, and fails
unless that succeeds. Before, a seed with fewer than 50 crafts required none. A separate test requires that a contended craft succeeds among faults.

**Tests.** `SimulationTest.completesACraftInEverySeed` and `reachesCraftUnderContentionAndFaults`.

## Simulated followers never lagged

**Found by** a model reviewing changed tests. Since followers [send the logs of granted objects](../../decisions/store/logs-from-followers.md), simulated ones
were at most one entry behind, so a connected follower never refused a read for being outdated. Before, they lagged by up to 100 ms.

**Fix.** Half of the seeds draw a maximum lag of 4 to 512 ms. The draw follows all others, so the remaining seeds keep their traces.

**Test.** `SimulationTest.keepsEveryPromise`.

## `createTestWorld` accepted calls that a gateway refuses

A model testing scripts made a player's call with the ID `order-1`. It passed in `createTestWorld`, and `dev` refused it.

### Cause

The test world passes calls to the forwarder directly, after the point at which a gateway checks names and a player's call ID.

### Fix

It calls the gateway's own checks.

### Cost

A script test that gives a player a call ID other than a UUIDv7, or a subject that is no object ID, now fails.

### Test

`test-world.test.js`.

## `crypto` ignored the test world's seed

A model testing the clients got three different results of `crypto.randomUUID()` from three test worlds with one seed.

### Cause

An engine counted as deterministic only if it had no watchdog, and that of script tests has one.

### Fix

The engines of simulations and script tests mark their releases as deterministic.

### Cost

None.

### Test

The test of seeds in `test-world.test.js`.

## `skipTicks` held the timers of imported objects

**Found by** a model testing clients.

**Symptom.** After `importObjects`, `advanceTime` with `skipTicks` fired a timer once and 570 s late, instead of every minute.

**Cause.** `skipTicks` is a pause of ticks, which also holds the timers of imported objects that have had no input. That keeps a cluster equal to its import file.

**Fix.** Test worlds do not apply that rule.

**Cost.** None.

**Test.** `test-world.test.js`.
