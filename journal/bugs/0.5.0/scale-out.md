# Bugs found by the independent check of range moves, signals and restores

[The review](../../reviews/independent-check-of-scale-out.md) has the runs.

## One object's backlog stopped every change of the shards

**Found by** `check-resize.mjs`: 40 responses of 1 MB waited for a quarantined object, and `shard add` stayed at 0%.

**Cause.** One command forwarded the unconsumed messages of a slice, so `MovedMessages` limited them to 32 MiB. The control group retried the same range.

**Fix.** A slice ends before 16 MiB of messages, or has one hash. The source forwards the rest after the commit, 16 MiB per command (`MoveStep.ForwardMessages`), and meanwhile holds its own messages to the slice. `RangeMoveTest` changes the leader between two steps.

## Contending transactions starved views, signals and frames

**Found by** reading `VolatileRunner` together with the locks. `ContendedLockTest` reproduced it.

**Cause.** All three waited until the object had no lock. With a queue of transactions, the turn that ends one lock begins the next.

**Fix.** A called object's prepared changes are outside its state, so only a provisional state stops them (`Activation.hasProvisionalState`).

## A sender's move reorders its signals

**Found by** `run.mjs --volatile --resize --faults latency`, seed 305: signal 137 of an object ran after its signal 141.

**Cause.** Signals that have passed the commit gate wait in the route of the sender's worker. The next owner has a route of its own.

**Fix.** See [volatile.md](volatile.md#a-senders-move-reordered-its-signals).

## A signal overtakes a deployment's access rules

The operator's reply can precede the worker's copy of the settings, and signals bypass the leader. The test that showed this was first changed to make a call before the signal. The
independent check judged that weaker, so the original case is back, and passes with the present timing. A variant that delays the link to the worker by 30 ms failed until [deployments waited for the executors](volatile.md#a-signal-overtook-a-deployment).

## The planner moves objects after it has settled

In one of 100 generated clusters, noise carried an executor across the tolerance once, and 117 objects moved where the test allows 58. The test was first changed to take the quieter of
two windows. It has its single window again, and [passes](planned-changes.md#noise-moved-objects-minutes-after-the-cluster-had-settled).
