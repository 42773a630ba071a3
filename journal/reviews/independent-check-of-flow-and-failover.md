# Independent check of flow control, failovers, restarts and indexes

By a model that wrote none of these features. It wrote the two fixes under [findings](#findings) that name a test, which this page therefore does not vouch for.
It checked [this list of promises](promises-0.5.0.md), and [restored the relaxed tests](test-debt-0.5.0.md). The machine was shared, with a load of 20 to 180 on
32 cores, so no time here is a measurement. The scripts are in [experiments/fault-load](../../experiments/fault-load/README.md).

## What the changes put at risk

| Change | Risk | Check |
|---|---|---|
| Admission by reported queues | A refused call that ran; a call that never ends | `run.mjs --overload`, with elections and kills; `chaos overload` |
| Late ticks yield to commands | Lost ticks, or a backlog that stays | `--walkers`: 1,000 objects check each tick's and message's number, and must catch up |
| Attachment by lease hashes, faster elections | Two owners; lost or reordered messages after an election | The history, with leader faults and moves |
| The leader's warm-up; method profiles | Earlier checks never ran these, because their heaps and rates were too low | Heaps of 1 GiB, both compilers, 10,000 turns a second, and one build with trained caches |
| Index keys in the turn's record | Stale, uncommitted or missing keys; unreadable old logs | `check-indexes.mjs`; an upgrade from 0.4.0 under load |
| `sendToType` | A repeated or missed receiver | The same, and `check-index-features.mjs` |

Not checked: power loss, TLS, the Helm chart, cells on real processes, recovery times, indexes after `node recover`, and anything at full size.

## Runs

| Seed of `run.mjs` | Commit | Load | Writes | Faults | Result |
|---|---|---|---|---|---|
| 3301 | 5890f71d | A gateway, partition keys, signals, 34 changes of the shards | 3,555 | 26 | No violation |
| 3302 | a050e6c1 | Overload: 61,524 refused attempts | 5,775 | 23 | No violation |
| 3303 | 4f3ab219 | Walkers: 628,183 ticks. Every store node ran its warm-up | 2,057 | 23 | No violation |
| 3304 | 4f3ab219 | Walkers; restarts, emptied and old disks; 22 changes of the shards | 1,930 | 10 | No violation |
| 3305 | 63a0c34e | Begun on 0.4.0, and upgraded | 2,444 | 19 | No violation |
| 3306 | a772d939 | Trained caches; walkers, large states, bursts; 34 changes of the shards | 2,417 | 19 | No violation |
| 3307 | 437a5266 | Walkers, overload and signals; a gateway, and two executors per worker | 6,397 | 21 | No violation |
| 3308 | c46f653c | The same with one executor, partition keys and 17 changes of the shards | 2,051 | 23 | No violation. The walkers needed 77 s after the load to catch up |

| Other run | Result |
|---|---|
| `check-indexes.mjs`, seeds 3201 and 3202: 15,479 writes, 4,072 finds, 30 jobs, 42 faults, 40 changes of the shards, 19 deployments | No violation. The first run also listed three log lines, of a query that did not catch `index_building`; the check now ignores that line |
| The same, seeds 3203 on 4c1d732e and 3204 on c46f653c: 8,205 writes, 1,915 finds, 35 jobs, 34 faults | No violation |
| `check-index-features.mjs`, on 4c1d732e | All 14 cases passed |
| `check-exploit.mjs`, on 8aa2c276 and c46f653c | The manual's procedure worked as written, with three shards, a killed follower and store node, and a shard being added. `restore --at` had the exact sum of gold |
| `tests/independent-check`, full, seed 3501, on f49ac447 | One violation of its own making; see the changed tests. With that phase repeated, it passed, and rejected all 77 corruptions |
| `chaos`, seeds 3401 to 3404 on a050e6c1: `overload`, `random` with two shards, `long-stop`, `double-failure`. Seeds 3411 to 3413 on 63a0c34e: `overload`, `rolling-restart`, `partial-partition`. Seeds 3421 to 3423 on 4c1d732e: `resize-faults`, `gateway-failure`, `leader-unreachable` | Passed |
| `simulate`: 300 seeds from 3200000, 240 with `--moves` from 3100000 and 3210000, 60 with `--volatile` from 3220000, 60 with `--cells` from 3230000. On c46f653c, 150 from 3240000 and 60 with `--moves` from 3250000 | Passed |

The last commit checked is c46f653c. Commit 06309365, which shortens the stops of overloading commands, followed it and was only read.

### Reproductions of earlier bugs

All 74 ran on cd68285d, and 63 passed unchanged. The 11 that concern overload, late ticks, slow nodes and replaced store nodes passed again on 437a5266.

| The other 11 | Why |
|---|---|
| 6 about failed turns | Their worlds keep a change when they fail, so they are now refused at deployment. They test the rule that 0.5.0 has replaced |
| 2 whose worlds are refused likewise, but that test something else | Passed on f49ac447 with `//! keep-changes` |
| 1 that cancels a handler which awaits a call | Passed on f49ac447 with `--force` |
| 1 that needs 0.1.0 | Passed on f49ac447 with that version's launcher |
| 1 that expects no gap after an import | The gap is intended since 0.5.0 |

## Findings

| Finding | State |
|---|---|
| An item that `object restore` revived could name a wrong holder | [Fixed](../bugs/0.5.0/independent-check.md); `ObjectRestoreTest` |
| Hot objects changed executors every 12 to 25 s under a steady load | [Fixed](test-debt-0.5.0.md#hot-objects-kept-moving-under-a-steady-load); `PlacementTest` |
| An index kept its old keys for good after a deployment changed a value that its function read through `globalThis`, a class field, a `WeakMap`, a subarray or a boxed number: 5 of 22 forms | Fixed in 1aa55261. Such an index is now rebuilt by every deployment, which also refuses every canary of that world |
| A canary that changed an index or its type's `stateVersion` failed all finds until its end | Fixed: it is refused |
| After a change of `stateVersion`, one sleeping handler failed all finds of its type | Fixed for an unchanged index |
| An unpaired surrogate in a key became `?` | Fixed |
| A bulk send of a new method leaves dead letters for objects whose migration waits | Documented. Their retry works |

## Changed tests

Read from their diffs, and from the diff of all tests and checkers since cd68285d. Those not listed only gained cases or follow a changed signature.

| Change | As strict? |
|---|---|
| `AdmissionLimitTest` | Yes. Its model of the executors also sends the new report |
| `TimeShareTest`, `VolatileStateTest`: three expected failures now pass | Stricter |
| `VolatileStateTest.checkAccessAfterDeployment` | Yes: the signals leave at the moment of the response, and a new case keeps the link blocked |
| `ViewsTest`, `ViewChecker` | Stricter: a version has one value |
| `VolatileFaultTest`, whose workload moved to `SignalSimulation` | Yes: the same seeds and conditions, and more |
| `LinkWriterTest` | Yes. The removed case tested a deleted timer |
| `MutationTest.awaitsACommitOnANewLink` | Yes: the same defect in the new code |
| `ObjectRestoreTest`, the new case | Yes. It now chooses the call ID that its premise needs, which had been chance |
| The benchmark's condition for an even scale-out | No at first: it ignored the old workers. It covers all again |
| `TicksAndTimersTest.longStopCausesNoTickStorm` | Slightly weaker: two objects that have moved may be 15 ms off instead of 5, because a handoff delays a tick. Its conditions against a storm are unchanged. An added listing shifted the timing, so the failing case no longer occurs |
| The benchmark reads a draining worker's metrics | Yes: ticks that do not run still count as missing |
| `MoveMutationTest` | Unchanged. A new invariant reported its lowered epoch first, under an unrelated message; that invariant now has its own, and comes later |
| The recipe for lookups | Yes: the same assertion on the built-in index |
| `experiments/indexes/measure.mjs` | Yes: it had sent finds before the deployment of their index |

This reviewer changed two checks after they failed. `tests/independent-check` closed its event stream after the first of the two blocks that it expects after an import; it now waits
for both, with the same timeout and checker. Another model has reviewed that. Three cases of the new `check-index-features.mjs` were written before the manual, and now expect what it says about canaries, the order of strings and waiting migrations.
