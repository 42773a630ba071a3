package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.store.shard.state.Command;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the moments at which a leader proposes a step of a range move, for a fault to interrupt it.
 */
final class MoveStepFaults {
  /** What happens to the leader that has proposed the step, or to the source's. */
  enum Fault {
    /** The proposer is deposed, and its uncommitted entries are lost. */
    LOSE_ENTRY,
    /** The proposer is deposed, and the next leader commits its entries. */
    KEEP_ENTRY,
    CRASH_PROPOSER,
    DEPOSE_SOURCE,
    CRASH_SOURCE;

    boolean hitsSource() {
      return this == DEPOSE_SOURCE || this == CRASH_SOURCE;
    }
  }

  /** Returns the fault to inject when {@code shardId} proposes {@code step}, or null. */
  interface Selector {
    @Nullable Fault selectFault(int shardId, MoveStep step);
  }

  private final SimulatedCluster cluster;
  private final Selector selector;
  private final Consumer<String> crashNode;
  private int sourceShardId;

  /** {@code crashNode} kills a store node, and restarts it later. */
  MoveStepFaults(SimulatedCluster cluster, Selector selector, Consumer<String> crashNode) {
    this.cluster = cluster;
    this.selector = selector;
    this.crashNode = crashNode;
  }

  void onProposed(int shardId, byte[] entry) {
    for (Command command : Command.Entry.CODEC.decode(entry).commands()) {
      if (command instanceof Command.ApplyMoveStep(MoveStep step)) {
        sourceShardId = step instanceof MoveStep.BeginMove ? shardId : sourceShardId;
        Fault fault = selector.selectFault(shardId, step);
        if (fault != null) {

          SimulatedGroup group = cluster.shards.get(fault.hitsSource() ? sourceShardId : shardId);
          cluster.scheduler.schedule(0, () -> injectFault(group, fault));
        }
      }
    }
  }

  private void injectFault(SimulatedGroup group, Fault fault) {
    String leaderName = group.findLeaderName();
    if (leaderName == null) {
      return;
    }
    switch (fault) {
      case LOSE_ENTRY -> group.deposeLeader(Scheduler.SECOND, 0);
      case KEEP_ENTRY -> group.deposeLeader(Scheduler.SECOND, group.getProposalCount());
      case DEPOSE_SOURCE -> group.deposeLeader(Scheduler.SECOND);
      case CRASH_PROPOSER, CRASH_SOURCE -> crashNode.accept(leaderName);
    }
  }
}
