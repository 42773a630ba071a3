package dev.leasehold.store.warmup;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.Network;
import dev.leasehold.transport.OffloadedNetwork;
import dev.leasehold.transport.clocked.ClockedAcceptor;
import dev.leasehold.transport.clocked.ClockedNetwork;
import dev.leasehold.transport.clocked.FrameClock;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Production shards and leaders with synthetic clients, in the memory of one loop. It shares no
 * state, file or socket with the node. Each term has an election and a worker's failover.
 */
final class WarmUpCluster {
  /** A step takes at least this long, so that a leader's first second ends before the failover. */
  static final long STEP_NANOS = 1_000_000;

  static final int STEPS_PER_TERM = 1_500;
  private static final int ELECTION_STEP_COUNT = 30;
  private static final int KILL_STEP = 1_050;
  private static final int WORKER_COUNT = 3;
  private static final long HEAP_BYTES = 256 << 20;
  private static final List<String> ADDRESSES = List.of("memory:1");

  private final EventLoop loop;
  private final SyntheticWorld world = new SyntheticWorld();
  private final Network clockedNetwork;
  private final List<GroupHost> hosts = new ArrayList<>();
  private final List<ShardState> states = new ArrayList<>();
  private final List<MemoryLog> logs = new ArrayList<>();
  private final ArrayDeque<SyntheticWorker> workers = new ArrayDeque<>();
  private final SyntheticGateway gateway;
  private int stepCount;
  private int startedWorkerCount;

  /** Call it on {@code loop}. */
  WarmUpCluster(EventLoop loop, int shardCount, MeterRegistry registry) {
    this.loop = loop;
    ShardMap shardMap = ShardMap.createUniform(shardCount, /* usesPartitionKeys= */ true);
    InputBudget inputBudget = new InputBudget(HEAP_BYTES);
    StoreServer server = new StoreServer(loop, "warm-up", shardMap, ADDRESSES, inputBudget);
    FrameClock frameClock = new FrameClock(loop::getNanoTime);
    frameClock.registerTimers(registry);
    clockedNetwork =
        new ClockedNetwork(
            new MemoryNetwork(
                () -> new ClockedAcceptor(loop, frameClock, server.createListener())));
    for (int shardId : shardMap.getShardIds()) {
      GroupHost host =
          createHost(
              new ShardContext(
                  shardId,
                  shardMap,
                  loop,
                  loop,
                  () ->
                      new ClusterRouter(
                          loop, new OffloadedNetwork(clockedNetwork, loop), ADDRESSES),
                  registry,
                  () -> HEAP_BYTES,
                  () -> false,
                  () -> Long.MAX_VALUE,
                  () -> false,
                  new OutputBudget(HEAP_BYTES),
                  inputBudget,
                  () -> frameClock.getQueueLevel(shardId)));
      hosts.add(host);
      server.addGroup(host);
      frameClock.addSequencer(shardId, host::executeAfterMessages, host::isLeading);
    }
    while (workers.size() < WORKER_COUNT) {
      startWorker();
    }
    ClusterRouter router = createRouter();
    gateway = new SyntheticGateway(world, router);
    world.listObjects().stream()
        .collect(Collectors.groupingBy(object -> shardMap.getShardId(object.objectId())))
        .forEach(
            (shardId, objects) -> {
              var _ =
                  router.sendShardRequest(
                      shardId, new ShardRequest.ImportObjects(objects), Duration.ofHours(1));
            });
  }

  private GroupHost createHost(ShardContext context) {
    GroupHost host =
        new GroupHost(
            context.shardId(),
            loop,
            view -> {
              Shard shard = new Shard(context, view);
              states.add(shard.getState());
              return shard;
            });
    host.restoreState(new EmptyView());
    return host;
  }

  List<ShardState> listStates() {
    return states;
  }

  long getReplyCount() {
    return gateway.getReplyCount();
  }

  int getStepCount() {
    return stepCount;
  }

  void runStep() {
    switch (stepCount++ % STEPS_PER_TERM) {
      case 0 -> {
        logs.clear();
        hosts.forEach(GroupHost::stopLeading);
      }
      case ELECTION_STEP_COUNT -> {
        for (GroupHost host : hosts) {
          logs.add(new MemoryLog(host));
          host.startLeading(stepCount, logs.getLast());
        }
      }
      case KILL_STEP -> {
        workers.removeFirst().kill();
        startWorker();
      }
      default -> {}
    }
    logs.forEach(MemoryLog::runStep);
    workers.forEach(SyntheticWorker::runStep);
    gateway.runStep();
  }

  void close() {
    hosts.forEach(GroupHost::close);
  }

  private void startWorker() {
    workers.addLast(
        new SyntheticWorker("synthetic-" + ++startedWorkerCount, world, createRouter()));
  }

  private ClusterRouter createRouter() {
    return new ClusterRouter(loop, clockedNetwork, ADDRESSES);
  }

  private static final class EmptyView implements StorageView {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return null;
    }

    @Override
    public void scanBackward(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {}

    @Override
    public void scan(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {}

    @Override
    public StorageView retain() {
      return this;
    }

    @Override
    public void close() {}
  }
}
