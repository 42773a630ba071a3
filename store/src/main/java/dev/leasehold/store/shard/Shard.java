package dev.leasehold.store.shard;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.shard.leader.ShardLeader;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.CommandApplier;
import dev.leasehold.store.shard.state.ShardObserver;
import dev.leasehold.store.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** One replica of a shard: it stores objects, grants their leases and routes their messages. */
public final class Shard implements StateMachine {
  private final ShardContext context;
  private final ShardState state;
  private CommandApplier applier;
  private @Nullable ShardLeader leader;

  public Shard(ShardContext context, StorageView view) {
    this.context = context;
    this.state = new ShardState(view, context.shardCount());
    this.applier = new CommandApplier(state, ShardObserver.NONE);
  }

  @Override
  public void apply(byte[] entry) {
    int formatVersion = new ByteReader(entry).readInt();
    if (formatVersion != Command.Entry.FORMAT_VERSION) {
      throw new IllegalStateException(
          "A log entry has format version "
              + formatVersion
              + "; this program reads version "
              + Command.Entry.FORMAT_VERSION);
    }
    if (leader != null) {
      leader.applyProposal(entry, applier);
    } else {
      Command.Entry.CODEC.decode(entry).commands().forEach(applier::applyCommand);
    }
  }

  @Override
  public Checkpoint captureCheckpoint() {
    return state.captureCheckpoint(context.loop().getTimeMillis());
  }

  @Override
  public Leader startLeader(ReplicatedLog log) {
    ShardLeader started =
        new ShardLeader(
            context,
            state,
            log,
            () -> {
              leader = null;
              applier = new CommandApplier(state, ShardObserver.NONE);
            });
    leader = started;
    applier = new CommandApplier(state, started);
    return started;
  }

  @Override
  public void close() {
    state.objects.getView().close();
  }
}
