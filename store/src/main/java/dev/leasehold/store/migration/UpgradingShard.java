package dev.leasehold.store.migration;

import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.shard.state.ShardMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A replica whose data has an earlier format. It replays the earlier entries as Raft commits them,
 * and its leader logs the remaining steps, so a crash at any point loses only progress. It serves
 * no client before {@link LegacyCommand.FinishUpgrade}, and is an ordinary shard from then on.
 */
public final class UpgradingShard extends Shard {
  private final ShardContext context;
  private final LegacyEntries entries;
  private @Nullable UpgradeLeader leader;

  private UpgradingShard(ShardContext context, StorageView view) {
    super(context, view);
    this.context = context;
    entries =
        new LegacyEntries(
            getState(),
            context.shardId(),
            LegacyCheckpoints.readConsumedSets(view, getState().getShardMap().getShardCount()));
  }

  /** Opens a replica on {@code view}, which {@link LegacyCheckpoints} has converted. */
  public static Shard openShard(ShardContext context, StorageView view) {
    return ShardMetadata.readFrom(view, context.shardMap()).shardMap().isProvisional()
        ? new UpgradingShard(context, view)
        : new Shard(context, view);
  }

  @Override
  public Runnable prepareEntry(byte[] entry) {
    if (!LegacyEntries.isLegacyEntry(entry)) {
      return super.prepareEntry(entry);
    }
    Runnable task = entries.prepareEntry(entry);
    return () -> {
      task.run();
      reportShardMap();
      if (leader != null) {
        leader.onEntryApplied();
      }
    };
  }

  @Override
  public Checkpoint captureCheckpoint() {
    return LegacyCheckpoints.addConsumedSets(super.captureCheckpoint(), entries.getConsumedSets());
  }

  @Override
  public Leader startLeader(ReplicatedLog log) {
    if (!getState().getShardMap().isProvisional()) {
      return super.startLeader(log);
    }
    UpgradeLeader started =
        new UpgradeLeader(
            context, getState(), entries, log, () -> super.startLeader(log), () -> leader = null);
    leader = started;
    started.start();
    return started;
  }
}
