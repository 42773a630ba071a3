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

Not checked: the times of failovers and of a move's pause, the quality of placement, spatial views, the Helm chart, TLS, and anything at the customer's size.

## Runs

RUNS

## Findings

[scale-out.md](../bugs/0.5.0/scale-out.md) has the causes.

FINDINGS

The model also read the code of range moves, the commit gate and direct routes, standbys, the archive's journal, `object restore` and queries across shards.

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
| `TimeShareTest` | Its expected failure moved from a tenfold to a twentyfold overload. No passing test keeps the tenfold case |
| `VolatileStateTest.appliesAccessOfReleaseThatGatewayHasNotLoaded` | No: it now waits until the worker has the new `playerAccess`. volatile-state.md states that window |
