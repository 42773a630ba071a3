package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.CallPlan;
import dev.leasehold.gateway.forwarding.WorldView;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.store.shard.state.ShardRestore;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.Network;
import dev.leasehold.transport.clocked.ClockedNetwork;
import dev.leasehold.worker.executor.ExecutorLimits;
import dev.leasehold.worker.executor.WorkerMetrics;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The production shard, worker and forwarding code on a simulated network, clock, disk and
 * consensus log, in one thread. One seed gives one execution.
 *
 * <p>The public methods advance simulated time until they have their result, so tests read
 * sequentially.
 */
public final class SimulatedCluster {
  static final long LARGE_HEAP_BYTES = 1L << 31;

  /** Follows a store node's name in the address of its clocked service. */
  static final String CLOCKED_SUFFIX = "/clocked";

  private static final String GATEWAY_PREFIX = "gateway-";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  final Scheduler scheduler = new Scheduler();
  final SplittableRandom random;
  final SimulatedNetwork network;

  /** By shard ID. It keeps the stopped groups of removed shards. */
  final List<SimulatedGroup> shards = new ArrayList<>();

  final List<String> storeNames;
  final Map<String, SimulatedWorker> workers = new TreeMap<>();
  final Map<String, SimulatedApiNode> gateways = new TreeMap<>();
  final SimulatedCells cells;
  final SimulatedCatalog catalog;
  final Map<String, SimulatedStore> stores = new TreeMap<>();
  private final Map<String, SimulatedProcess> processes = new TreeMap<>();
  private final SimulatedWorld world;
  private final Options options;
  final MeterRegistry workerMeters = new SimpleMeterRegistry();
  private final WorkerMetrics workerMetrics = new WorkerMetrics(workerMeters);
  private final List<ScriptLogEntry> scriptLog = new ArrayList<>();
  private final ClusterRouter operatorRouter;
  private WorldSettings settings = WorldSettings.INITIAL;
  private long callCount;

  /** Gets the shard ID and entry of each proposal. */
  BiConsumer<Integer, byte[]> proposalListener = (_, _) -> {};

  /** The heap of the workers that start from now on. */
  long workerHeapBytes = 128 << 20;

  /** Whether the store nodes report that their disks are nearly full. */
  boolean isDiskSpaceLow;

  /** The shards whose replicas report that even without {@link #isDiskSpaceLow}. */
  final Set<Integer> lowDiskShardIds = new HashSet<>();

  /** The free space that each store node reports. */
  long freeDiskBytes = Long.MAX_VALUE;

  /** Whether the store nodes run as after {@code node recover}. */
  boolean isDataLossAccepted;

  /**
   * The cluster's size and limits.
   *
   * @param shardHeapBytes draws the heap of a replica, at each of its starts
   * @param checksState whether each replica is a {@link CheckedShard}, whose cost per step grows
   *     with the number of active objects and messages
   * @param replicaCount the number of consecutive store nodes that have a replica of one shard
   */
  public record Options(
      int storeCount,
      int shardCount,
      int workerCount,
      long maxLatencyNanos,
      ExecutorLimits limits,
      ToLongFunction<RandomGenerator> shardHeapBytes,
      boolean checksState,
      int gatewayCount,
      int replicaCount) {
    public Options(
        int storeCount,
        int shardCount,
        int workerCount,
        long maxLatencyNanos,
        ExecutorLimits limits,
        ToLongFunction<RandomGenerator> shardHeapBytes,
        boolean checksState) {
      this(
          storeCount,
          shardCount,
          workerCount,
          maxLatencyNanos,
          limits,
          shardHeapBytes,
          checksState,
          0,
          storeCount);
    }

    public Options(
        int storeCount,
        int shardCount,
        int workerCount,
        long maxLatencyNanos,
        ExecutorLimits limits) {
      this(
          storeCount,
          shardCount,
          workerCount,
          maxLatencyNanos,
          limits,
          _ -> LARGE_HEAP_BYTES,
          false);
    }

    public Options withLayout(
        int newStoreCount, int newWorkerCount, int newGatewayCount, int newReplicaCount) {
      return new Options(
          newStoreCount,
          shardCount,
          newWorkerCount,
          maxLatencyNanos,
          limits,
          shardHeapBytes,
          checksState,
          newGatewayCount,
          newReplicaCount);
    }

    public static Options createDefault(ExecutorLimits limits) {
      return new Options(3, 3, 3, 500_000, limits);
    }
  }

  private ShardMap initialMap;

  /** Counts the input of all store nodes. The simulated network does not wait for it. */
  final InputBudget inputBudget = new InputBudget(1 << 20);

  /** Starts nodes named {@code store-0}, {@code worker-0} and so on, and deploys release 1. */
  public SimulatedCluster(long seed, SimulatedWorld world, Options options) {
    this(seed, world, options, 0);
    startNodes(this::deployNextRelease);
  }

  private SimulatedCluster(long seed, SimulatedWorld world, Options options, long startNanos) {
    scheduler.runFor(startNanos);
    this.world = world;
    this.options = options;
    initialMap = ShardMap.createUniform(options.shardCount(), /* usesPartitionKeys= */ true);
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(scheduler, random.split(), options.maxLatencyNanos());
    storeNames =
        IntStream.range(0, options.storeCount()).mapToObj(index -> "store-" + index).toList();
    catalog = new SimulatedCatalog(this, options.replicaCount());
    for (int shardId = 0; shardId < options.shardCount(); shardId++) {
      catalog.addGroup(shardId);
    }
    cells = new SimulatedCells(workers, scheduler, this::listShardIds);
    operatorRouter =
        new ClusterRouter(new SimulatedProcess("operator", scheduler, 0), network, storeNames);
  }

  /** Returns a new cluster with the shards of {@code backup}, and this one's time and settings. */
  SimulatedCluster restoreBackup(List<List<ShardResponse.StorageEntry>> backup) {
    SimulatedCluster restored =
        new SimulatedCluster(random.nextLong(), world, options, scheduler.getNanoTime());
    restored.callCount = callCount;
    restored.isDataLossAccepted = isDataLossAccepted;
    long nowMillis = operatorRouter.getLoop().getTimeMillis();
    for (int shardId = 0; shardId < backup.size(); shardId++) {
      List<ShardResponse.StorageEntry> entries = new ArrayList<>();
      for (ShardResponse.StorageEntry entry : backup.get(shardId)) {
        byte[] value = ShardRestore.convertBackupEntry(entry.key(), entry.value(), nowMillis);
        entries.add(new ShardResponse.StorageEntry(entry.key(), value));
      }
      restored.shards.get(shardId).seedStorage(new MemoryStorage(entries));
    }
    restored.startNodes(() -> restored.changeSettings(settings.withRestoreTime(nowMillis)));
    return restored;
  }

  /** Starts only the store nodes, on each shard's committed entries of earlier formats. */
  static SimulatedCluster upgradeLogs(
      long seed, SimulatedWorld world, Options options, List<List<byte[]>> logs) {
    SimulatedCluster cluster = new SimulatedCluster(seed, world, options, 0);
    cluster.initialMap = ShardMap.createProvisional(logs.size());
    for (int shardId = 0; shardId < logs.size(); shardId++) {
      logs.get(shardId).forEach(cluster.shards.get(shardId)::commitBetweenTerms);
    }
    cluster.storeNames.forEach(cluster::startNode);
    cluster.operatorRouter.start();
    return cluster;
  }

  private void startNodes(Supplier<CompletableFuture<?>> settingsPublisher) {
    storeNames.forEach(this::startNode);
    for (int index = 0; index < options.workerCount(); index++) {
      startNode("worker-" + index);
    }
    for (int index = 0; index < options.gatewayCount(); index++) {
      startNode(GATEWAY_PREFIX + index);
    }
    cells.updateAssignment();
    operatorRouter.start();
    waitFor(settingsPublisher.get());
    runUntil(
        "workers are ready",
        () -> workers.values().stream().allMatch(worker -> worker.executor.isReady()));
  }

  public WorldSettings getSettings() {
    return settings;
  }

  public List<ScriptLogEntry> getScriptLog() {
    return scriptLog;
  }

  Network createClockedNetwork() {
    return new ClockedNetwork(
        (address, loop, listener) -> network.connect(address + CLOCKED_SUFFIX, loop, listener));
  }

  /** Starts a killed node again, or a new worker or gateway. */
  public void startNode(String name) {
    SimulatedProcess process =
        new SimulatedProcess(name, scheduler, random.nextLong(-(1L << 60), 1L << 60));
    processes.put(name, process);
    Function<EventLoop, ClusterRouter> routerFactory =
        loop -> new ClusterRouter(loop, network, storeNames);
    if (storeNames.contains(name)) {
      SimulatedStore store = new SimulatedStore(this, process);
      stores.put(name, store);
      store.start();
    } else {
      Network dataNetwork = createClockedNetwork();
      Function<EventLoop, ClusterRouter> dataRouterFactory =
          loop -> new ClusterRouter(loop, dataNetwork, storeNames);
      if (name.startsWith(GATEWAY_PREFIX)) {
        var gateway =
            new SimulatedApiNode(
                NodeRole.GATEWAY,
                process,
                routerFactory.apply(process),
                dataRouterFactory,
                network);
        gateway.startGateway();
        gateways.put(name, gateway);
        publishSettings(gateway);
        return;
      }
      SimulatedWorker worker =
          new SimulatedWorker(
              process,
              routerFactory.apply(process),
              dataRouterFactory,
              network,
              random.split(),
              world,
              options.limits(),
              workerHeapBytes,
              workerMetrics,
              scriptLog::add);
      workers.put(name, worker);
      publishSettings(worker);
    }
  }

  public void killNode(String name) {
    getProcess(name).kill();
    network.closeConnections(getProcess(name));
  }

  public void pauseNode(String name) {
    getProcess(name).pause();
  }

  public void resumeNode(String name) {
    getProcess(name).resume();
  }

  public CompletableFuture<?> drainWorker(String name) {
    SimulatedWorker worker = requireNonNull(workers.get(name));
    worker.isDraining = true;
    return worker.executor.drain();
  }

  /** Makes a worker wait for the sources of every release until {@code delay} completes. */
  public void delayReleaseFetches(String workerName, CompletableFuture<?> delay) {
    requireNonNull(workers.get(workerName)).releaseFetchDelay = delay;
  }

  public CompletableFuture<?> deployNextRelease() {
    return changeSettings(
        settings.createNextVersion(
            settings.activeRelease() + 1, settings.ticksPaused(), settings.disabledMethods()));
  }

  public CompletableFuture<?> setTicksPaused(boolean isPaused) {
    long storeTimeMillis = getProcess(storeNames.getFirst()).getTimeMillis();
    return changeSettings(settings.withTicksPaused(isPaused, storeTimeMillis));
  }

  /**
   * Does the control group's part: the result completes when every shard has {@code newSettings}.
   */
  public CompletableFuture<?> changeSettings(WorldSettings newSettings) {
    settings = newSettings;
    workers.values().forEach(this::publishSettings);
    gateways.values().forEach(this::publishSettings);
    return CompletableFuture.allOf(
        listShardIds().stream()
            .map(
                shardId ->
                    operatorRouter.sendShardRequest(
                        shardId, new ShardRequest.SetSettings(newSettings), TIMEOUT))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Calls a method or query with a service token and a new call ID; {@code arguments} is JSON. */
  public CompletableFuture<ObjectReply> submitCall(
      String objectId, String method, String arguments) {
    return submitCall(objectId, method, arguments, createCallKey());
  }

  public CompletableFuture<ObjectReply> submitCall(
      String objectId, String method, String arguments, CallKey key) {
    return submit(
        findRunningApiNode(),
        Call.createInvocation(
            Role.SERVICE,
            objectId,
            method,
            Arguments.parse(arguments.getBytes(UTF_8)),
            key,
            Call.DEFAULT_TIMEOUT_MILLIS));
  }

  public CompletableFuture<ObjectReply> submitRequest(
      String objectId, GatewayMessage.CallMode mode, ObjectRequest request) {
    return submitRequest(findRunningApiNode(), objectId, mode, request);
  }

  CompletableFuture<ObjectReply> submitRequest(
      SimulatedApiNode gateway,
      String objectId,
      GatewayMessage.CallMode mode,
      ObjectRequest request) {
    return submitRequest(gateway, objectId, createCallKey(), mode, request);
  }

  CompletableFuture<ObjectReply> submitRequest(
      SimulatedApiNode gateway,
      String objectId,
      CallKey key,
      GatewayMessage.CallMode mode,
      ObjectRequest request) {
    return submit(
        gateway,
        new Call(
            objectId, key, 0, request, Call.DEFAULT_TIMEOUT_MILLIS, _ -> CallPlan.allow(mode)));
  }

  public ShardResponse sendRequest(int shardId, ShardRequest request) {
    return waitFor(submitShardRequest(shardId, request));
  }

  CompletableFuture<ShardResponse> submitShardRequest(int shardId, ShardRequest request) {
    return operatorRouter.sendShardRequest(shardId, request, TIMEOUT);
  }

  public <T extends ShardResponse> List<T> sendToAllShards(
      ShardRequest request, Class<T> responseType) {
    return listShardIds().stream()
        .map(shardId -> responseType.cast(sendRequest(shardId, request)))
        .toList();
  }

  public void runFor(Duration duration) {
    scheduler.runFor(duration.toNanos());
  }

  public <T> T waitFor(CompletableFuture<T> result) {
    runUntil("a request is answered", result::isDone);
    return result.join();
  }

  public void runUntil(String description, BooleanSupplier condition) {
    if (!scheduler.runUntil(condition, TIMEOUT.toNanos())) {
      throw new IllegalStateException(
          "Timed out after " + TIMEOUT.toSeconds() + " s waiting until " + description);
    }
  }

  /** Runs until no message, handler or exchange is open. */
  public void waitUntilIdle() {
    IdleWorld.waitUntilIdle(this, TIMEOUT);
  }

  public List<ShardResponse.ObjectSummary> listObjects(ShardRequest.ObjectFilter filter) {
    return sendToAllShards(
            new ShardRequest.ListObjects(filter, "", "", Integer.MAX_VALUE),
            ShardResponse.ObjectPage.class)
        .stream()
        .flatMap(page -> page.objects().stream())
        .toList();
  }

  long getLocalMessageCount() {
    return readWorkerCounter("leasehold.local.messages");
  }

  /** Returns the sum of a counter over all workers. */
  public long readWorkerCounter(String name) {
    return (long) workerMeters.get(name).functionCounter().count();
  }

  /** Lists the shards whose groups exist. */
  List<Integer> listShardIds() {
    return IntStream.range(0, shards.size())
        .filter(shardId -> !shards.get(shardId).isStopped())
        .boxed()
        .toList();
  }

  ShardMap getInitialMap() {
    return initialMap;
  }

  long drawShardHeapBytes() {
    return options.shardHeapBytes().applyAsLong(random);
  }

  boolean checksState() {
    return options.checksState();
  }

  boolean hasNextRelease() {
    return settings.activeRelease() < world.getReleaseCount();
  }

  List<String> listNodeNames() {
    return List.copyOf(processes.keySet());
  }

  SimulatedProcess getProcess(String name) {
    return requireNonNull(processes.get(name), name);
  }

  long getTimeMicros() {
    return scheduler.getNanoTime() / 1000;
  }

  <T> T pickRandom(Collection<T> elements) {
    return List.copyOf(elements).get(random.nextInt(elements.size()));
  }

  /** Picks a gateway three times in four, if there is one, and otherwise a worker. */
  SimulatedApiNode pickApiNode() {
    return gateways.isEmpty() || random.nextInt(4) == 0
        ? pickRandom(workers.values())
        : pickRandom(gateways.values());
  }

  List<Integer> listHostedShards(String storeName) {
    return catalog.listHostedShards(storeName);
  }

  private CallKey createCallKey() {
    return new CallKey("service", "call-" + ++callCount);
  }

  private SimulatedApiNode findRunningApiNode() {
    return Stream.concat(gateways.values().stream(), workers.values().stream())
        .filter(worker -> worker.process.isRunning())
        .findFirst()
        .orElseThrow();
  }

  private static CompletableFuture<ObjectReply> submit(SimulatedApiNode gateway, Call call) {
    CompletableFuture<ObjectReply> reply = new CompletableFuture<>();
    gateway.submitCall(call, reply::complete);
    return reply;
  }

  private void publishSettings(SimulatedApiNode worker) {
    if (settings.activeRelease() > 0) {
      Release active = world.getRelease(settings.activeRelease());
      WorldView view =
          new WorldView(settings, active, world.getRelease(active.getBaseNumber()).manifest());
      worker.process.schedule(
          random.nextLong(100 * Scheduler.MILLISECOND), () -> worker.forwarder.updateWorld(view));
    }
  }
}
