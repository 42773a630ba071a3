# Review of the core modules against the style guide

Version: 0.1.0.

A model that had not written the code read all main sources of `protocol`, `transport`, `store`, `worker` and `gateway`
(about 33,000 lines). It also listed repeated runs of lines, class names used twice, system properties, and methods that
no production class file references. It found one bug with wrong results, two small leaks, and the structural findings
below. No change was timed.

## The three paths

### One call

| Where | Methods, in order |
|---|---|
| Gateway | `WebSocketSession.onMessage` or `ApiEndpoint.acceptCall`, `ObjectApi.submitCall`, `Forwarder.submitCall`, `ShardCalls.submitCall`, `sendBatch` |
| Leader | `StoreServer`, `GroupHost.receiveFrame`, `ShardLeader`, `CallDispatcher.admitRequest`, `Placement.addInput`, `WorkerSession.deliver` |
| Executor, input | `ShardRegistration.onMessage`, `ActivationTable.acceptDelivery`, `Mailbox.add`, `Scheduler.scheduleInputs` |
| Executor, turn | `ActivationDriver.visitActivation`, `InputRunner.runNextInput`, `HandlerRunner.startHandler`, `Turn.finish`, `BatchStream.append`, `seal` |
| Commit | `Proposer.propose`, `LeaderLog.propose`, JRaft, `RaftStateMachine.onApply`, `Shard.apply`, `CommandApplier.applyCommand`, `BatchApplier.applyRecord` |
| Reply | `PendingCalls.sendReply`, `ClientLink.flush`, `ShardCalls.handleResponse`, `WebSocketSession.sendReply` |

### One tick

`TimerWheel.advanceTo`, `Scheduler.wakeNow`, `ActivationDriver.visitActivation`, `ScheduleRunner.runTick`,
`HandlerRunner.startRootHandler`, `Schedule.completeTick`, `Turn.finish`. The commit is that of a call, and
`BatchApplier.isNextTurn` checks the tick number.

### One failover

| Step | Methods, in order |
|---|---|
| The old owner stops | `RegistrationLease.isValid`, `ShardRegistration.canRunTurns` |
| Expiry | `LeaseMonitor.checkLeases`, commit, `LeaseApplier.expireRegistration`, `Placement.updateUnowned` |
| New epoch | `Placement.assignObjects`, commit, `LeaseApplier.acquireLeases` |
| Grant | `Placement.loadObjects`, `WorkerSession.sendGrant`, `ObjectQueue.startDelivery` |
| Load | `ActivationTable.acceptGrant`, `loadActivation`, `ObjectLog.load`, `GrantCredit.takeUpdate` |
| First turn | `Isolation.advanceProbe`, commit, `ReleaseBinder.bindRelease`, `ScheduleRunner.runDueWork` |

Each class on these paths makes a decision, owns a queue or dispatches messages, so no step was removed.

## Bugs

### A timer could fire twice

A snapshot takes several records if the object has more than 64 KiB of state, more than 2,048 items, or a suspended
handler. The shard keeps the earlier log until the last of them. `Schedule.takeSnapshot` replaced the turn's unwritten
changes with the current timers:

1. A timer fires, which adds `RemoveTimer` to the unwritten changes.
2. That turn's record begins a snapshot, which discards `RemoveTimer`.
3. The activation ends before the snapshot does, by a crash, a drain or a rebalancing move.
4. The next owner loads the earlier log, finds the timer and runs it again.

A cancelled timer came back in the same way. The kind of bug is a snapshot that states only what is present, loaded on
top of older content, so all four parts of the log were checked:

| Part | Result |
|---|---|
| Schedule | Also lost a probe count of 0, and a restart of ticks while none was planned. It now appends the snapshot to the turn's changes |
| Exchanges | `Reset` cleared everything but `isImportPending`, so an imported item could notify its holder twice. It now clears that too |
| Custody | Appended already |
| Script state | Writes its delta before the snapshot begins |

`ObjectLogTest` stores records as a shard does and compares a fresh load with the live object after each one. Without the
fix, it fails at record 7 of 200, and so do three directed tests. The bug was found by reading, and reproduced in those
tests only, not on a cluster. No recorded simulator or chaos run had reported it, although their checker counts timer
effects, probably because the lease must end within the few records of that one snapshot.

### Leaks

Both were found by reading and have no test. Neither grows under steady load.

- `Acquire` of a reserved ID, and `ResetProbes` without effect, loaded an object's header and never evicted it.
- If a replica's log opened but a record could not be read, its segment files stayed open, again at each restart
  attempt, every 2 s.

## Changes

### Files with several jobs

| Before (lines) | After (lines) |
|---|---|
| `CommandApplier` (369) | Dispatch and administration (117), `BatchApplier` for fencing (182), `LeaseApplier` (87) |
| `CallDispatcher` (327) | Admission (183), `PendingCalls` for answers and timeouts (171) |
| The worker's `Registration` (462) | `ShardRegistration` for link, lease and batches (282), `ActivationTable` (229), `GrantCredit` |
| `Replica` (484) | Life cycle and recovery (329), `ReplicaLeadership` (216) |
| `NodeCoordinator` (477) | The maintenance loop (227), `ReplicaReconciler`, `MembershipWriter`; operator requests moved to `MaintenanceListener` |
| `Initiator` (469) | Reservations and the decision (341), `ExchangeCompleter` for commit and abort |
| Cost reports inside `ObjectExecutor` and `WorkerNode` | `CostReports` |

On the hot path this adds one indirection per frame, batch or call, and one small object per step of an initiator.

### Logic written more than once

| Logic | Copies | Now |
|---|---|---|
| Owner and epoch match | 3 | `StoredObject.isLeasedTo` |
| An object's session | 4 | `StoredObject.findSession` |
| Summing and ranking costs | 2 | `CostEntry.mergeEntries` |
| The shard fuzz target's own loop and empty storage | 1 each | The simulator's |
| The frame fuzz target's pair of peers | 2 | The target writes the client's two handshake frames itself |

The other matches of the line comparison were field lists and constructors.

### Dead code

Streamed route responses with `ChunkedOutput`, `NettyNetwork.listen`, `Custody.mint` and `Custody.burn` had callers only
in tests. `StoreServer.removeGroup` and `Subscription.isStarted` had none, and nothing called `listen` through `Network`,
which is now one method. A search by name found only `removeGroup`; the constant pools of the class files showed the rest.

### Names and comments

| Before | After | Conflict |
|---|---|---|
| `node.Placement`, `Rebalancing` | `ReplicaPlacement`, `RebalancingStep` | The shard's `Placement` and `Rebalancer`, which place objects |
| The gateway's `PendingCall`, `Invocation` | `ForwardedCall`, `InvocationRequest` | The shard's and the script engine's |
| The worker's `Registration`, `Step`, `Failures` | `ShardRegistration`, `ExchangeStep`, `RequestFailures` | The shard's and the script engine's |
| The history checker's `ObjectLog` | `EffectLog` | The stored log |
| `Activation.wakeTimeMillis` | `wakeUptimeMillis` | The header's field, which is wall-clock time |
| `releaseReply`, `releaseAnswers` | `sendReply`, `sendReadyAnswers` | Releases of scripts and of leases |
| `hasPendingExchangeTurn` | `tryBeginExchangeTurn` | It has a side effect |

`Gathering`, `trash`, `isCutOff` and `cleanUp` got technical names. Three descriptions were untrue: the counter
`leasehold.turns` counts turns, not records; `Answers` only ever rejects a call; and production code never passed
`StoreServer` to `Network.listen`.

## Left as it is

| Finding | Reason |
|---|---|
| `Custody` has 471 lines | Items, balances and holder share one undo log. Their data structures are in `Inventory`, `CursorTable` and `Balances` |
| `HandlerRunner` also routes replies | Routing is the last part of completing a step, and the file is below 400 lines |
| Two classes each are named `Scheduler`, `Call`, `Command` and `ClientConnection` | The second is in `testkit`, and each name is the standard one there |
| The gateway tests' `ManualLoop` resembles the simulator's loop | `gateway` cannot depend on `testkit`, and it has 49 lines |
| `leasehold.cpus` and `leasehold.maxEntriesInFlight` | Each states its gain and its journal entry in the code |
| 0 means "none" for registration IDs, wake times and releases | These are stored formats, and each use is documented |
| A reattachment adds up to 512 objects of credit, for grants that were still unloaded | It loosens pacing only, until the next attachment |
| JRaft keeps one `RaftTaskRouter` per replica start | It has no call to remove one. The router has no thread |

Possible causes of latency on these paths, none of them measured here: a checkpoint's capture runs on the shard's loop
and is linear in the modified objects; all executors start the ticks of a phase slot in the same millisecond; commands
share one queue with the messages of ticks; and the pacing delays of all loops add up on each hop.

## Evidence that behavior is unchanged

The simulator's trace hash covers the time and content of every frame. For 24 seeds from 700100 it is `81ef518fda583f21`
both before and after the splits of `store.shard` and `worker.executor`. With all changes, 200 seeds from 710000 pass
(159,452 operations, 7,162 faults). The simulator does not run `store.node` or `store.replication`; `StoreNodeTest`,
`DiskFaultTest`, `RecoveredVoterTest` and `StoreMaintenanceClusterTest` cover those, with real sockets and disks.

One mistake: `MutationTest` edits production sources by path and text, so the first split broke three of its cases
without a compiler error. They now plant the same defects in the new classes.
