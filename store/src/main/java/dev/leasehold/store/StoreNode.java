package dev.leasehold.store;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.control.ControlStateMachine;
import dev.leasehold.store.control.ShardHosts;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.store.migration.LegacyCheckpoints;
import dev.leasehold.store.migration.UpgradingShard;
import dev.leasehold.store.node.DataDirectory;
import dev.leasehold.store.node.MaintenanceRequest;
import dev.leasehold.store.node.NodeCoordinator;
import dev.leasehold.store.node.NodeResources;
import dev.leasehold.store.peer.PeerMessage;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.warmup.LeaderWarmUp;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.OffloadedNetwork;
import dev.leasehold.transport.QueueLevel;
import dev.leasehold.transport.clocked.ClockedAcceptor;
import dev.leasehold.transport.clocked.ClockedNetwork;
import dev.leasehold.transport.clocked.FrameClock;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running store node: replicas of the shards and the control group, served on one port.
 * Thread-safe.
 */
public final class StoreNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreNode.class);

  /** The CPU time of a shard's sequencer, which shards share if they outnumber the processors. */
  public static final String SEQUENCER_METRIC_NAME = "leasehold.shard.sequencer.cpu";

  private static final long DRAIN_POLL_NANOS = 20_000_000L;
  private static final long DRAIN_TIMEOUT_SECONDS = 10;

  /** A leader holds several copies of each input. */
  private static final int INPUT_HEAP_DIVISOR = 48;

  private static final long MIN_INPUT_BYTES = 2 << 20;

  private final InputBudget inputBudget;
  private final DataDirectory directory;
  private final NodeResources resources;

  /** One for each client loop, and a last one for lease renewals. */
  private final List<StoreServer> servers;

  private final FrameClock frameClock = new FrameClock(System::nanoTime);
  private final AtomicInteger clientCount = new AtomicInteger();
  private final AtomicInteger workerCount = new AtomicInteger();
  private final LongAdder appliedRecordCount = new LongAdder();
  private final NodeCoordinator coordinator;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** Creates a group's state machine. {@code context.shardId()} is the group ID. */
  interface StateMachineFactory {
    StateMachine createStateMachine(ShardContext context, StorageView view);

    default StateMachine createControlMachine(
        ShardContext context, ShardHosts hosts, StorageView view) {
      return createStateMachine(context, view);
    }

    /** Returns the heap that the state machines of all shards share. */
    default long getHeapBytes() {
      return Runtime.getRuntime().maxMemory();
    }
  }

  private StoreNode(
      StoreNodeConfig config,
      NettyNetwork network,
      MeterRegistry meterRegistry,
      Consumer<Throwable> fatalErrorHandler,
      long heapBytes)
      throws IOException {
    inputBudget = new InputBudget(Math.max(MIN_INPUT_BYTES, heapBytes / INPUT_HEAP_DIVISOR));
    AtomicBoolean hasFailed = new AtomicBoolean();
    Consumer<Throwable> errorHandler =
        error -> {
          if (!isClosed.get() && hasFailed.compareAndSet(false, true)) {
            fatalErrorHandler.accept(error);
          }
        };
    directory = DataDirectory.open(config, network.getFormatVersions());
    ShardMap shardMap = directory.getShardMap();
    resources = new NodeResources(shardMap.getShardCount(), errorHandler);
    List<String> addresses = List.copyOf(config.storeAddresses().values());
    servers =
        Stream.concat(resources.getClientLoops().stream(), Stream.of(resources.getLeaseLoop()))
            .map(
                loop -> new StoreServer(loop, config.clusterId(), shardMap, addresses, inputBudget))
            .toList();
    coordinator =
        new NodeCoordinator(
            config, directory, resources, network, servers, heapBytes, meterRegistry, errorHandler);
  }

  /**
   * Locks the data directory, binds the port and returns. Replicas start in the background.
   *
   * @param fatalErrorHandler gets the first error that the node cannot recover from, and should end
   *     the process
   */
  public static StoreNode start(
      StoreNodeConfig config,
      NettyNetwork network,
      MeterRegistry meterRegistry,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    return start(
        config,
        network,
        meterRegistry,
        fatalErrorHandler,
        new StateMachineFactory() {
          @Override
          public StateMachine createStateMachine(ShardContext context, StorageView view) {
            return UpgradingShard.openShard(context, view);
          }

          @Override
          public StateMachine createControlMachine(
              ShardContext context, ShardHosts hosts, StorageView view) {
            ControlStateMachine machine =
                new ControlStateMachine(
                    hosts, context.routerFactory(), context.isDataLossAccepted(), view);
            machine.archiveAge.exportTo(meterRegistry, context.loop()::getTimeMillis);
            return machine;
          }
        });
  }

  static StoreNode start(
      StoreNodeConfig config,
      NettyNetwork network,
      MeterRegistry meterRegistry,
      Consumer<Throwable> fatalErrorHandler,
      StateMachineFactory factory)
      throws IOException {
    StoreNode node =
        new StoreNode(config, network, meterRegistry, fatalErrorHandler, factory.getHeapBytes());
    try {
      node.startGroups(config, network, meterRegistry, factory);
      return node;
    } catch (RuntimeException error) {
      node.close();
      if (error instanceof UncheckedIOException unchecked) {
        throw unchecked.getCause();
      }
      throw error;
    }
  }

  private void startGroups(
      StoreNodeConfig config,
      NettyNetwork network,
      MeterRegistry meterRegistry,
      StateMachineFactory factory) {
    OutputBudget outputBudget = new OutputBudget(factory.getHeapBytes());
    coordinator.addGroups(
        groupId -> {
          NettyEventLoop loop = resources.getGroupLoop(groupId);
          ShardContext context =
              new ShardContext(
                  groupId,
                  directory.getShardMap(),
                  loop,
                  resources.getReadExecutor(),
                  () ->
                      new ClusterRouter(
                          loop,
                          new OffloadedNetwork(
                              new ClockedNetwork(network.selectService(ClockedNetwork.SERVICE_ID)),
                              resources.getChannelLoop(groupId)),
                          List.of(config.getAddress())),
                  meterRegistry,
                  () -> factory.getHeapBytes() / coordinator.getHostedShardCount(),
                  () -> coordinator.getGroupDisk(groupId).isLow(),
                  () -> coordinator.getGroupDisk(groupId).freeBytes(),
                  this::isDataLossAccepted,
                  outputBudget,
                  inputBudget,
                  () -> frameClock.getQueueLevel(groupId));
          return groupId == Frame.CONTROL_GROUP_ID
              ? new GroupHost(
                  groupId,
                  loop,
                  view -> factory.createControlMachine(context, coordinator.getShardHosts(), view))
              : createShardHost(context, factory, config.shardCount());
        });
    registerFrameMeters(meterRegistry);

    // Closing the loop closes the listener.
    network.listenForServices(config.listenAddress(), resources.getPeerLoop(), this::selectService);
    coordinator.start();
  }

  private GroupHost createShardHost(
      ShardContext context, StateMachineFactory factory, int initialShardCount) {
    GroupHost host =
        new GroupHost(
            context.shardId(),
            context.loop(),
            view -> {
              StateMachine machine = factory.createStateMachine(context, view);
              if (machine instanceof Shard shard) {
                shard.countRecordsIn(appliedRecordCount);
                shard.watchShardMap(coordinator.getShardHosts()::adoptShardMap);
              }
              return machine;
            },
            (view, writer) -> {
              LegacyCheckpoints.convertCheckpoint(view, writer, initialShardCount);
              Shard.adaptStorage(context, view, writer);
            });
    frameClock.addSequencer(context.shardId(), host::executeAfterMessages, host::isLeading);
    context
        .loop()
        .execute(
            () -> {
              long threadId = Thread.currentThread().threadId();
              LongSupplier cpuClock =
                  () -> ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
              coordinator.addSequencer(
                  context.shardId(),
                  cpuClock,
                  () -> frameClock.getQueueLevel(context.shardId()) != QueueLevel.SHORT);
              FunctionCounter.builder(SEQUENCER_METRIC_NAME, this, _ -> cpuClock.getAsLong() / 1e9)
                  .baseUnit("seconds")
                  .description(
                      "CPU time of the thread that orders and applies the shard's commands")
                  .tag("shard", Integer.toString(context.shardId()))
                  .register(context.meterRegistry());
            });
    return host;
  }

  private void registerFrameMeters(MeterRegistry registry) {
    FunctionCounter.builder("leasehold.shard.frames.sent", frameClock, FrameClock::getSentCount)
        .description("Frames to workers")
        .register(registry);
    FunctionCounter.builder(
            "leasehold.shard.frames.received", frameClock, FrameClock::getReceivedCount)
        .description("Frames from workers")
        .register(registry);
    frameClock.registerTimers(registry);
    Gauge.builder("leasehold.frame.period", frameClock, clock -> clock.getPeriodNanos() / 1e9)
        .baseUnit("seconds")
        .description("The least time between two frames to one worker")
        .register(registry);
  }

  /** Chooses the handler of a new connection. Clients are spread over the client loops. */
  private NettyNetwork.@Nullable Service selectService(int serviceId) {
    return switch (serviceId) {
      case NettyNetwork.DEFAULT_SERVICE_ID, ClockedNetwork.SERVICE_ID -> {
        // The data connections are spread by themselves, because they have nearly all the traffic.
        boolean isClocked = serviceId == ClockedNetwork.SERVICE_ID;
        int index =
            Math.floorMod(
                (isClocked ? workerCount : clientCount).getAndIncrement(),
                resources.getClientLoops().size());
        NettyEventLoop loop = resources.getClientLoops().get(index);
        Supplier<Connection.Listener> listeners = servers.get(index)::createListener;
        yield new NettyNetwork.Service(
            loop,
            isClocked ? () -> new ClockedAcceptor(loop, frameClock, listeners.get()) : listeners,
            inputBudget);
      }
      case NettyNetwork.LEASE_SERVICE_ID ->
          new NettyNetwork.Service(resources.getLeaseLoop(), servers.getLast()::createListener);
      case PeerMessage.SERVICE_ID ->
          new NettyNetwork.Service(resources.getPeerLoop(), coordinator::createPeerListener);
      case MaintenanceRequest.SERVICE_ID ->
          new NettyNetwork.Service(resources.getPeerLoop(), coordinator::createMaintenanceListener);

      default -> null;
    };
  }

  /** See {@link LeaderWarmUp}. */
  public void warmUpWhenBusy(Supplier<MeterRegistry> registryFactory) {
    new LeaderWarmUp(
            resources.getPeerLoop(),
            appliedRecordCount::sum,
            () -> directory.getShardMap().getShardCount(),
            registryFactory,
            coordinator::setCold)
        .startWhenBusy();
  }

  /** Returns whether each of this node's replicas leads its group or is an up-to-date follower. */
  public boolean isReady() {
    return coordinator.isReady();
  }

  /** Returns whether another process has this node's name, so that this one takes no part. */
  public boolean isSuperseded() {
    return coordinator.isSuperseded();
  }

  /** Returns the IDs of the groups of which this node has a replica. */
  public List<Integer> getGroupIds() {
    return listReplicas().stream().map(ReplicaStatus::groupId).toList();
  }

  /**
   * Makes this node refuse peers, and its data directory programs, that lack format {@code
   * version}.
   */
  public void raiseFormatVersion(int version) throws IOException {
    directory.raiseFormatVersion(version);
  }

  boolean isDataLossAccepted() {
    return coordinator.isDataLossAccepted();
  }

  public List<ReplicaStatus> listReplicas() {
    return coordinator.listReplicas();
  }

  /**
   * Hands over every leadership that another node can take, and accepts none until a restart. The
   * result completes when that is done and the running peers are up to date, or fails with a {@link
   * TimeoutException} after 10 s.
   */
  public CompletableFuture<Void> drain() {
    coordinator.startDraining();
    CompletableFuture<Void> result = new CompletableFuture<>();
    pollDrain(result);
    return result.orTimeout(DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void pollDrain(CompletableFuture<Void> result) {
    if (coordinator.isDrained()) {
      result.complete(null);
    } else if (!result.isDone()) {
      resources.getPeerLoop().schedule(DRAIN_POLL_NANOS, () -> pollDrain(result));
    }
  }

  /** Stops the node without handing over leaderships; call {@link #drain} first for that. */
  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      try (directory;
          resources) {
        coordinator.stop();
      } catch (IOException error) {
        LOGGER.warn("Cannot close the data directory", error);
      }
    }
  }
}
