# Independent check of range moves, placement, standbys, signals and the archive

By a model that wrote none of these features. It did write transactions, which this page therefore does not vouch for. It tested each feature as it landed,
on a shared machine with a load of 40 to 100 on 32 cores, so no time here is a measurement. The scripts are in [experiments/fault-load](../../experiments/fault-load/README.md).

## Promises and their checks

The promises of the [previous check](independent-check-0.5.0.md#promises-and-their-checks) were checked again by the same history, which now has continuous changes of the shards. These are new:

| Promise | Source | Check |
|---|---|---|
| A change of the shards loses, repeats and reorders nothing, and continues after any crash | operations.md | `run.mjs --resize`; the fault `range-moves` of `tests/independent-check` |
| Saved calls, dead letters, quarantines, tombstones, timers, queues, sessions and subscriptions move with their objects | architecture.md | `check-resize.mjs`: equal exports and listings after every shard was replaced |
| Backups, exports, imports and deployments work during a change | operations.md | The same |
| The archive resumes after its own crash and the cluster's, and each cut is consistent | backup.md | Five restores of cuts taken during changes and kills; the sum of the points is constant |
| `object restore` reverts all the named objects or none | backup.md | Restores amid transactions, changes and kills; a reader always sees one sum |
| Placement, standbys and the new connections change no guarantee | architecture.md | The history, with slowed workers and leaders, and states of up to 3 MB |
| A nested query is current, and overtakes no message | execution.md | Trees of queries across shards, against the final logs |
| A signal runs at most once and in order, and reveals no uncommitted write | volatile-state.md | `run.mjs --volatile`: numbered signals, and observations against the final logs |
| Only a failure or migration resets a volatile state | volatile-state.md | A random incarnation in each state, with no fault but latency |

Not checked: the times of failovers and of a move's pause, the quality of placement, spatial views, power loss, the Helm chart, TLS, and anything at full size.

## Runs

| Seeds of `run.mjs` | Writes | Faults | Changes of the shards | Result |
|---|---|---|---|---|
| 301 to 304, with `--resize`; gateways, partition keys, large states and bursts | 23,672 | 144 | 157 | No violation |
| 305 to 307, also with `--volatile`; 307 has five store nodes | 14,759 | 139 | 116 | Reordered `ctx.signal`s in each, and no other violation |
| 307 again, and 308, with queries across shards | 14,339 | 75 | 97 | The same in 307; none in 308 |
| 309, begun on 0.4.0 and upgraded under load | 4,654 | 24 | 19 | No violation |
| 311, and 312 with `--volatile`, on d6ed8f14, after the last fixes | 18,421 | 91 | 154 | No violation |

The first runs of 305 and 306 reported violations of the check's own making: its world named one target twice in `ctx.signal`. In 307 it required order across a client's connections, which is not promised;
it now numbers them.

| Other run | Result |
|---|---|
| `tests/independent-check`, full, with range moves: seed 41, and seed 42 on d6ed8f14 | No violation; each rejected all 77 corruptions of its record |
| `check-resize.mjs` | All ten cases have passed, the one with a backlog of 40 MB only after its fix. Five ran again on d6ed8f14 |
| `simulate --moves`, 150 seeds from 910000 | Seed 910027 failed; see the findings. After the fix, these and 300 seeds from 920000 passed |
| `simulate` on d6ed8f14: 250 seeds with `--moves` from 930000, and 200 without from 940000 | Passed |
| `chaos --shards 2`, seed 911 | Passed |

## Findings

[scale-out.md](../bugs/0.5.0/scale-out.md) has the causes.

| Finding | State |
|---|---|
| Contending transactions starved an object's views, signals and frames | Fixed; `ContendedLockTest` |
| Over 32 MiB of messages for one object stop every change of the shards | [Fixed](../bugs/0.5.0/scale-out.md) |
| An object's signals can be reordered when it moves | [Open](../../docs/known-issues.md) |
| After a client has left a stalled gateway, that gateway can still deliver its signals, 8 s late and after newer ones | No promise is broken. volatile-state.md now says so |
| After the reuse of a shard ID, two workers shared one registration, and an object stopped for good | Fixed in cf518ac8. The author of range moves had found it minutes earlier |
| `object restore` is refused for its whole 60 s if the objects keep initiating transactions with each other | As documented. An initiator waits for an object that the restore has locked |

A revived item that records an old holder is a [lead](../leads.md), which was not reproduced.

The model also read the code of range moves, the commit gate and direct routes, standbys, the archive's journal, `object restore`, the control of shard changes, the planner, spatial views and queries across shards.

## Changed tests

Read from their diffs.

| Change | As strict? |
|---|---|
| `ConnectionGroupTest`, `LeaderInvariants`, `ResizeScenarios` | Stricter |
| Planted defects that `MutationTest` expresses for new sources | Yes: the same defects, and the same tests detect them |
| `ObjectCaptureTest`, `LeaderPolicyTest`, `RoundTripWindowTest`, `LocalDeliveryTest`, `SimulatedGroup`, the exchange tests' `TestWorld` | Yes |
| `PeerHeapsTest`, `CostCounterTest`, `RebalancerTest`, deleted with their classes | The first two's cases are in `MembershipTest` and `CostTrackerTest`. The third's rules no longer exist |
| `ScriptObjectCopiesTest` | Yes: the same assertions, and a new case |
| `ClockedConnectionTest`, `FrameClockTest`, `PacerTest`, `LinkWriterTest`, `PacedIoLoopTest` | They follow removed features. No test replaces `boundsTheInputOfAStalledStream` |
| `TickCreditTest`, `TickThrottlingTest` | Yes. Their old workload relied on the behavior that was fixed |
| `RecoveredSessionTest` | Its wait establishes the premise, but an attachment that is resent after a recovery is no longer covered |
| `SimulatedBackup.checkCut` | Yes without moves. It skips the bounds of a channel whose shard ID was reused |
| `TimeShareTest` | Its expected failure moved from a tenfold to a twentyfold overload, which dropped the tenfold case. That case is back |
| `VolatileStateTest.appliesAccessOfReleaseThatGatewayHasNotLoaded` | No: it now waits until the worker has the new `playerAccess`. volatile-state.md states that window |
| `simulate --moves` starts no change during its phase with a faulty minority | The reason is valid: a new shard could get a majority on the faulty nodes. But no simulation now begins a change under lasting faults |
| `LeaderInvariants` while a backlog is forwarded | Weaker in that state only, as the new step requires. The history still counts every message |
| `MovedMessagesTest`, `ArchiveFaultTest` | Yes, or stricter |
| `ObjectRestoreTest.duplicatesAndLosesNothingAmidTradesAndFaults` | Yes for safety. It no longer requires an outcome within 60 s under faults, which is not promised |
| `PlacementPlannerTest.convergesFromAnyStateAndStays` | No: after one seed of 100 failed, it takes the quieter of two periods. It misses an oscillation that is slower than 300 s |
| `SlowWorkerTest`, `PlacementTest` | No, on purpose: a worker with a round trip of 60 ms is left within 25 s instead of 5 s, and an object must be hotter to be isolated |
| `VolatileFaultTest` with range moves | No: by default it runs a quarter of its seeds |

After this review, `VolatileStateTest`, `PlacementPlannerTest` and `VolatileFaultTest` got their earlier assertions and seeds back; two cases are [expected failures](../bugs/0.5.0/scale-out.md).

## Transactions

The model above wrote the transactions, so another one checked them, on 8c1d9e24. `experiments/fault-load/check-transactions.mjs` ran 4,491 operations on ten objects, with 37 faults, 29 migrations and
continual moves, on 1, 2 and 3 shards. Calls changed nested state that sleeping handlers held. Every result and final state equalled a replay in Node.js, and a serial order in real time existed.
With plain calls in place of the exchange, the check failed. That model also read the fix for starved views, and found no defect.
