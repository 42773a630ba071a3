package dev.leasehold.store.shard.leader;

import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.shard.state.ShardState;

/** The parts of a leader that the source of a range move uses. */
record MoveContext(
    LeaderTerm term,
    ShardState state,
    ReplicatedLog log,
    ObjectQueues queues,
    Handoffs handoffs,
    MoveStepSender sender,
    int maxSliceObjectCount) {}
