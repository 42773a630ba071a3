package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ReplicaMessage;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.store.migration.UpgradingShard;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StateInvariants;
import dev.leasehold.transport.Link;
import java.util.function.IntSupplier;

/**
 * A shard replica whose state is checked after every entry, and whose leader after every task. Each
 * of its checkpoints is restored, and compared with the state that it captured.
 */
final class CheckedShard implements StateMachine {
  /** Reading all content is too slow for every entry. */
  private static final int ENTRIES_PER_CONTENT_COMPARISON = 512;

  private final String name;
  private final ShardMap shardMap;
  private final Shard shard;
  private final StateInvariants invariants;
  private final ReplicaComparison comparison;
  private final IntSupplier appliedCount;

  /** {@code appliedCount} includes the entry that is being applied. */
  CheckedShard(
      ShardContext context,
      StorageView view,
      ReplicaComparison comparison,
      IntSupplier appliedCount) {
    this.comparison = comparison;
    this.appliedCount = appliedCount;
    SimulatedThread thread = (SimulatedThread) context.loop();
    name = thread.process.name;
    shardMap = context.shardMap();
    shard = UpgradingShard.openShard(context, view);
    invariants = new StateInvariants(shard.getState());
    thread.setStepListener(shard::checkLeaderInvariants);
  }

  Shard getShard() {
    return shard;
  }

  @Override
  public void apply(byte[] entry) {
    // Replication may prepare any entry ahead, even one that this replica has proposed.
    if (appliedCount.getAsInt() % 2 == 0) {
      shard.prepareEntry(entry).run();
    } else {
      shard.apply(entry);
    }
    invariants.checkState();
    shard.checkLeaderInvariants();
    int entryCount = appliedCount.getAsInt();
    comparison.compareSummary(name, entryCount, shard.getState());
    if (entryCount % ENTRIES_PER_CONTENT_COMPARISON == 0) {
      comparison.compareContent(name, entryCount, shard.getState());
    }
  }

  @Override
  public Checkpoint captureCheckpoint() {
    int entryCount = appliedCount.getAsInt();
    comparison.compareContent(name, entryCount, shard.getState());
    Checkpoint checkpoint = shard.captureCheckpoint();
    return new Checkpoint() {
      @Override
      public boolean continueCapture() {
        return checkpoint.continueCapture();
      }

      @Override
      public void writeTo(StorageWriter writer) {
        checkpoint.writeTo(writer);
      }

      @Override
      public void complete(StorageView view) {
        ShardState restored = new ShardState(view, shardMap, Long.MAX_VALUE);
        comparison.compareContent("a checkpoint of " + name, entryCount, restored);
        new StateInvariants(restored).checkState();
        checkpoint.complete(view);
      }
    };
  }

  @Override
  public double getUnsavedFraction() {
    return shard.getUnsavedFraction();
  }

  @Override
  public void readLogs(ReplicaMessage.ReadLogs request, Link client) {
    shard.readLogs(request, client);
  }

  @Override
  public Leader startLeader(ReplicatedLog log) {
    return shard.startLeader(log);
  }

  @Override
  public void close() {
    shard.close();
  }
}
