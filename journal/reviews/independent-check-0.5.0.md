# Independent check of 0.5.0, first pass

By a model that wrote none of the features below. It did write the fixes in [imports-and-clients.md](../bugs/0.5.0/imports-and-clients.md), which
this page therefore does not vouch for. It tested each feature as it landed, so most runs are of earlier commits than the last one, add7cbe1. The machine was
shared, with a load of 40 to 500 on 32 cores; no time here is a measurement. The scripts are in [experiments/fault-load](../../experiments/fault-load/README.md).

## Promises and their checks

| Promise | Source | Check |
|---|---|---|
| No write of an outdated epoch is visible; one epoch has one worker | P1 | Every observed state is a prefix of the final log |
| An acknowledged call survives, and runs at most once | P2 | Each effect of each program appears exactly once, or none does and no attempt was acknowledged |
| One order; ticks neither skip nor repeat, and catch up | P3 | Counts and versions against real time; tick numbers inside the script |
| One holder per item; gold is conserved | P4, P6 | Final inventories and balances |
| Handlers finish; messages arrive once and in order; timers fire once | P6 | Numbered messages; no handler, timer or dead letter remains |
| An error other than `outcome_unknown` means that the attempt did not run | api.md | Attempts against effects |
| Events arrive once and in order, or as a gap | guarantees.md | Resumed streams against the log |
| Only a failed first turn or atomic block is undone | scripts.md | The expected effects of refusing programs |
| A change that a later failure keeps is refused at deployment, or reported | scripts.md | 30 forms in test worlds |
| A view shows committed versions, in order, from its start on, and ends current; access applies to each update | views.md | Watches in the history; comparison with calls; 14 scenarios |
| Handoffs, cells, gateways and partition keys change none of these | architecture.md | The same history, with faults timed into moves and drains |
| A replaced, old or demoted replica loses nothing | storage.md | The same history, with emptied and rolled-back disks, and two of five nodes lost or cut off |
| An upgrade keeps everything, also if it is interrupted | upgrading.md | The same history, begun on 0.4.0 |

This history does not check how soon a cut-off node answers `unavailable` (P5), nor recovery times.

## Runs

17 histories with the seeds 5101 to 5122 had 70,832 writes, 261,395 effects, 143 deployments and 432 faults, and **no violation**. No node logged an error.

| Seeds | Commits | Cluster |
|---|---|---|
| 5101, 5105, 5108, 5110, 5121, 5122 | 54dfe45b to add7cbe1 | 3 or 4 workers, 1 or 2 gateways, 2 or 3 shards; most with partition keys |
| 5104, 5109, 5119 | f5985774 to e8c63924 | 3 workers with built-in gateways, 1 or 2 shards, states of up to 3 MB |
| 5102, 5118 | 54dfe45b, e8c63924 | 5 store nodes |
| 5111, 5112, 5120 | 1b958c15, baee477d | Cells of 12 or 16 workers, on 2 or 4 shards |
| 5106, 5107, 5117 | 35e81a4a, b88e4300 | Upgrades from 0.4.0 under load, with and without IDs that look like partition keys |

| Other run | Result |
|---|---|
| Views against calls: 100 seeds, 66,840 comparisons | Equal |
| `simulate`: 400 seeds from 710000, and 100 with `--cells` from 720000 | Passed |
| `tests/independent-check`, full, seed 5123 | One violation: it still expected an import to continue the event numbers. With the expectation corrected, the same record passes |
| The loads of the previous check: store (3 nodes), exchanges, clients (TypeScript only), operator | No violation |
| That store load on 5 nodes | Inconclusive. Its turns of 28 MB passed the documented limit for its heaps, or the CPU limit; it had no other violation |
| 46 reproductions of earlier bugs | 43 passed. One expects no gap after an import, which has changed on purpose; one needs 0.1.0; one expects `handlers cancel` to end a handler that awaits a call, which now takes `--force` |

Not run: the other 28 reproductions, `chaos`, power loss, TLS, and anything at full size.

## Findings

| Finding | State |
|---|---|
| A handler that had handled a rejection, changed its state and then hit a `TypeError` kept the change without a warning: 5 of the 30 forms. 0.4.0 undid it | Fixed in 3b5d95c0; 15 forms are now refused and 15 reported |
| Adding a worker terminated 200 of 400 handlers that depend on a mutable module, against none on 0.4.0. Such handlers break a documented rule, but failed only in a failover or drain | Fixed after this check: the destination declines a move that nobody requested if its replay has diverged. `DivergingHandlerTest` |
| The earlier of two gateways with one name stopped its heartbeats silently, and stayed ready | Fixed |
| While a group has a learner, its limit for one turn is lower: 23.5 instead of 27.8 MB with five replicas and heaps of 384 MiB | Open, and read to be as in 0.4.0. storage.md states only the higher limit |

## Changed tests

The model read the diffs of the changes below, and the removed assertions of the other test files. Those not listed only follow renamed code or new formats.

| Change | As strict? |
|---|---|
| The benchmark's `Prober` | Yes: each object still acknowledges a checked write. Probes leave sooner, so recovery times do not compare with earlier ones |
| The benchmark's partitioned check | Yes with one generator. With several, it misses an order violation that is shorter than the stated clock uncertainty |
| The independent check waits for on-time ticks; `bin/test` runs its steps concurrently | Yes; no checker or selection changed |
| `FailureOracleTest` replaces the tests of the old rule | Stricter: it compares each turn with Node.js. It caught all three defects planted in `Step.isUndoneByFailure` |
| The retry of a withheld change of 0.4.0 | No: about eight tests became one, without a withheld creation, call or message |
| `StatePropertyTest` | Weaker for later turns, which the oracle covers, though not with concurrent handlers |
| `StoredFormatClusterTest`, `Format3CleanupTest` | Exact, but some stored handlers now end differently than on their own version, as upgrading.md says |
| `DuplicateNodeTest`, `RecoveredVoterTest`, `StoreNodeTest`, `LeaderPolicyTest`, `DiskFaultTest` | Yes, or stricter |
| `VoterChangeTest`, which is new | No: after a failure on the overloaded machine, the demotion may take 45 s instead of 30 s. It gained a lower bound. The 30 s have since been restored |
| `TimeShareTest` | It had dropped its eightfold case once that passed. The case is back |
| `BacklogTest`, `ClockedConnectionTest`, `MutationTest`, `LocalDeliveryTest`, `FailoverTest` | Yes, or stricter |
| `UpgradeTest` replaces `Format1BacklogTest` | Stricter in content and order |
| `WorkerScenarios.requireInterruptedHandlers` | Yes in effect. Its time is lower, but it now requires an outage of the handler's object. It selects evidence, and checks no promise |

Another model read the test changes that this reviewer had made for imports (`ExportClusterTest`, `DataClusterTest`, `RepairClusterTest`, `ObjectLineTest` and the independent check's `checkImport`).
Each expects the new behavior exactly, or a bound where the number depends on the clock, and none is weaker otherwise.
