package dev.leasehold.worker;

import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.CostReport;
import dev.leasehold.protocol.control.FunctionActivity;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.ReleaseManifest;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.limits.HeapUsage;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Network;
import dev.leasehold.transport.machine.StallMeter;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import dev.leasehold.worker.executor.CostReports;
import dev.leasehold.worker.executor.DirectEndpoint;
import dev.leasehold.worker.executor.ExecutorContext;
import dev.leasehold.worker.executor.ExecutorStatus;
import dev.leasehold.worker.executor.ObjectExecutor;
import dev.leasehold.worker.executor.ReleaseSource;
import dev.leasehold.worker.executor.TurnHistory;
import dev.leasehold.worker.executor.WorkerMemory;
import dev.leasehold.worker.executor.WorkerMetrics;
import dev.leasehold.worker.lease.CellMembership;
import dev.leasehold.worker.lease.GatewayLinks;
import dev.leasehold.worker.lease.LeaseRenewer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running worker, without its gateway: executors on their own threads, and the lease loop.
 * Thread-safe.
 *
 * <p>An executor that fails is replaced. Its registrations expire, so its objects fail over as if a
 * worker had died.
 */
public final class WorkerNode implements AutoCloseable {

  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerNode.class);

  /** 10 MiB, which a saturated executor fills in about a second. */
  private static final int TURN_HISTORY_CAPACITY = 1 << 16;

  private record RunningExecutor(
      ObjectExecutor executor,
      NettyEventLoop loop,
      ScriptEngine engine,
      TurnHistory history,
      int number,
      int slot) {}

  private final StallMeter stallMeter = StallMeter.startMeter();
  private final WorkerConfig config;
  private final Network network;
  private final ReleaseSource releaseSource;
  private final Consumer<ScriptLogEntry> scriptLog;
  private final WorkerMetrics metrics;
  private final IntFunction<DirectEndpoint> directEndpoints;
  private final NettyEventLoop leaseLoop = new NettyEventLoop("lease");
  private final ExecutorService background =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("worker-background-", 0).daemon().factory());
  private final ClusterRouter leaseRouter;
  private final LeaseRenewer leaseRenewer;
  private final GatewayLinks gatewayLinks;
  private final CellMembership membership;
  private final List<RunningExecutor> executors = new CopyOnWriteArrayList<>();

  private final WorkerMemory memory =
      new WorkerMemory(
          HeapUsage.MAX_BYTES, HeapUsage::getRetainedBytes, HeapUsage::isTooFullToLoad);

  /** Its own lock guards it, because the lease loop must not wait while an executor is created. */
  private final Set<Integer> servedShardIds = new TreeSet<>();

  // Guarded by this.
  private int startedExecutorCount;
  private boolean isDraining;
  private boolean isClosed;

  private WorkerNode(
      WorkerConfig config,
      Network network,
      Network leaseNetwork,
      ReleaseSource releaseSource,
      MeterRegistry meters,
      Consumer<ScriptLogEntry> scriptLog,
      IntFunction<DirectEndpoint> directEndpoints) {
    this.directEndpoints = directEndpoints;
    this.config = config;
    this.network = network;
    this.releaseSource = releaseSource;
    this.scriptLog = scriptLog;
    metrics = new WorkerMetrics(meters);
    leaseRouter = new ClusterRouter(leaseLoop, leaseNetwork, config.storeAddresses());
    leaseRenewer =
        new LeaseRenewer(
            config.name(),
            NodeRole.WORKER,
            config.zone(),
            leaseRouter,
            new ClusterRouter(leaseLoop, network, config.storeAddresses()));
    leaseRenewer.setStallMeter(stallMeter::getStallPermille);
    gatewayLinks = new GatewayLinks(leaseRenewer);
    membership = new CellMembership(leaseRenewer, gatewayLinks, this::serveShards);
  }

  /**
   * Starts a worker, which connects in the background.
   *
   * @param scriptLog receives console output and script errors on executor threads; must not block
   * @param directEndpoints returns that of an executor, by its slot for {@link #findDirectService}
   */
  public static WorkerNode start(
      WorkerConfig config,
      Network network,
      Network leaseNetwork,
      ReleaseSource releaseSource,
      MeterRegistry meters,
      Consumer<ScriptLogEntry> scriptLog,
      IntFunction<DirectEndpoint> directEndpoints) {
    WorkerNode node =
        new WorkerNode(
            config, network, leaseNetwork, releaseSource, meters, scriptLog, directEndpoints);
    node.leaseRenewer.start();
    HeapUsage.addPauseListener(node.leaseRenewer);
    for (int index = 0; index < config.executorCount(); index++) {
      node.startExecutor(index);
    }
    node.registerGauge(
        meters,
        "leasehold.objects.active",
        "Objects whose lease this worker holds",
        ExecutorStatus::activeObjectCount);
    node.registerGauge(
        meters,
        "leasehold.objects.ticking",
        "Loaded objects that tick",
        ExecutorStatus::tickingObjectCount);
    node.registerGauge(
        meters,
        "leasehold.mailbox.inputs",
        "Calls and messages waiting in mailboxes",
        ExecutorStatus::queuedInputCount);
    Gauge.builder(
            "leasehold.lock.age",
            () ->
                node.streamExecutors()
                        .mapToLong(executor -> executor.getStatus().maxLockAgeMillis())
                        .max()
                        .orElse(0)
                    / 1e3)
        .baseUnit("seconds")
        .description("Age of the oldest exchange that has locked an object of this worker")
        .register(meters);
    node.registerGauge(
        meters,
        "leasehold.executor.load",
        "Mean share of time in which the executors ran turns",
        status -> status.loadPermille() / 1000.0 / config.executorCount());
    Gauge.builder("leasehold.objects.memory", node.memory::getEstimatedBytes)
        .baseUnit("bytes")
        .description("High estimate of the heap that active objects occupy")
        .register(meters);
    return node;
  }

  /**
   * Initializes the script engine on another thread. That takes seconds in a new JVM, and needs no
   * store.
   */
  public static void initializeScriptEngine() {
    Thread.ofPlatform()
        .name("script-warm-up")
        .daemon()
        .stackSize(ScriptEngine.THREAD_STACK_BYTES)
        .start(
            () -> {
              try (ScriptEngine engine = ScriptEngine.createDeterministic()) {
                engine.loadRelease(new Release(0, Map.of(), new ReleaseManifest(List.of())));
              }
            });
  }

  /** Returns what accepts the direct links to the executor in {@code slot}, or null. */
  public NettyNetwork.@Nullable Service findDirectService(int slot) {
    return executors.stream()
        .filter(running -> running.slot() == slot)
        .map(
            running ->
                new NettyNetwork.Service(running.loop(), running.executor()::acceptDirectLink))
        .findFirst()
        .orElse(null);
  }

  public GatewayLinks getGatewayLinks() {
    return gatewayLinks;
  }

  public void setCells(CellAssignment cells) {
    membership.setAssignment(cells);
  }

  /** Returns whether every executor can run turns for every served shard. */
  public boolean isReady() {
    return streamExecutors().allMatch(ObjectExecutor::isReady);
  }

  public int getActiveObjectCount() {
    return streamExecutors().mapToInt(executor -> executor.getStatus().activeObjectCount()).sum();
  }

  /** Returns each executor's turns of a call. See {@link TurnHistory#traceCall}. */
  public CompletableFuture<List<NodeResult.TracePart>> traceCall(String callId) {
    long wallOffsetNanos =
        ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) - System.nanoTime();
    List<CompletableFuture<NodeResult.TracePart>> parts = new ArrayList<>();
    for (RunningExecutor running : executors) {
      parts.add(
          CompletableFuture.supplyAsync(
              () -> running.history().traceCall(callId, config.name(), wallOffsetNanos),
              running.loop()));
    }
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
  }

  /** Returns what the functions of an active release did in the last 4 to 8 s. */
  public CompletableFuture<List<FunctionActivity>> readActivity(int releaseNumber) {
    List<CompletableFuture<List<FunctionActivity>>> parts =
        streamExecutors().map(executor -> executor.readActivity(releaseNumber)).toList();
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(_ -> parts.stream().flatMap(part -> part.join().stream()).toList());
  }

  /** Compiles a release on every executor. */
  public CompletableFuture<?> preloadRelease(int number) {
    return CompletableFuture.allOf(
        streamExecutors()
            .map(executor -> executor.preloadRelease(number))
            .toArray(CompletableFuture[]::new));
  }

  public List<Integer> listLoadedReleases() {
    return streamExecutors()
        .flatMap(executor -> executor.listLoadedReleases().stream())
        .distinct()
        .toList();
  }

  /** Hands all objects to other workers, and takes no more. */
  public synchronized CompletableFuture<?> drain() {
    isDraining = true;
    return CompletableFuture.allOf(
        streamExecutors().map(ObjectExecutor::drain).toArray(CompletableFuture[]::new));
  }

  /**
   * Returns the {@code limit} objects and methods with the most running time in the last 4 to 8 s.
   */
  public CompletableFuture<CostReport> readCosts(int limit) {
    List<CompletableFuture<CostReport>> reports =
        streamExecutors().map(executor -> executor.readCosts(limit)).toList();
    return CompletableFuture.allOf(reports.toArray(CompletableFuture[]::new))
        .thenApply(
            _ ->
                CostReports.mergeReports(
                    reports.stream().map(CompletableFuture::join).toList(), limit));
  }

  /**
   * Stops at once. Without an earlier {@link #drain}, the objects fail over when the leases expire.
   */
  @Override
  public synchronized void close() {
    isClosed = true;
    streamExecutors().forEach(ObjectExecutor::close);
    executors.forEach(WorkerNode::closeResources);
    HeapUsage.removePauseListener(leaseRenewer);
    leaseRenewer.close();
    stallMeter.close();
    leaseLoop.close();
    background.shutdown();
  }

  private void serveShards(Set<Integer> shardIds) {
    synchronized (servedShardIds) {
      servedShardIds.clear();
      servedShardIds.addAll(shardIds);
      streamExecutors().forEach(executor -> executor.serveShards(shardIds));
    }
  }

  /** A replacement takes the {@code slot} of the executor that failed. */
  private synchronized void startExecutor(int slot) {
    int number = ++startedExecutorCount;
    NettyEventLoop loop =
        new NettyEventLoop(
            "executor-" + number,
            Duration.ZERO,
            ScriptEngine.THREAD_STACK_BYTES,
            error -> background.execute(() -> replaceFailedExecutor(number, error)));
    ScriptEngine engine =
        ScriptEngine.create(config.scriptLimits(), objectId -> haltProcess(number, objectId));
    ClusterRouter router = new ClusterRouter(loop, network, config.storeAddresses());
    RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    TurnHistory history = new TurnHistory(TURN_HISTORY_CAPACITY, System.nanoTime());
    ObjectExecutor executor =
        new ObjectExecutor(
            new ExecutorContext(
                config.name(),
                router,
                leaseRenewer,
                random,
                engine,
                releaseSource,
                background,
                metrics,
                scriptLog,
                memory,
                config.executorLimits(),
                directEndpoints.apply(slot)),
            history);
    synchronized (servedShardIds) {
      executors.add(new RunningExecutor(executor, loop, engine, history, number, slot));
      executor.serveShards(Set.copyOf(servedShardIds));
    }
    executor.start();
    if (isDraining) {
      executor.drain();
    }
  }

  private synchronized void replaceFailedExecutor(int number, Throwable error) {
    LOGGER.error("Executor {} failed and is replaced", number, error);
    findExecutor(number)
        .ifPresent(
            failed -> {
              failed.executor().close();
              startExecutor(failed.slot());
              executors.remove(failed);
              closeResources(failed);
            });
  }

  /** The last resort, on a JVM that cannot stop a thread. */
  private void haltProcess(int executorNumber, String objectId) {
    LOGGER.error(
        "A turn of {} passed its limit and cannot be stopped, so this worker exits", objectId);
    try {
      findExecutor(executorNumber)
          .ifPresent(running -> running.executor().reportFatalTurn(objectId, leaseRouter).join());
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private Optional<RunningExecutor> findExecutor(int number) {
    return executors.stream()
        .filter(running -> !isClosed && running.number() == number)
        .findFirst();
  }

  private static void closeResources(RunningExecutor running) {
    running.loop().close();
    running.engine().close();
  }

  private Stream<ObjectExecutor> streamExecutors() {
    return executors.stream().map(RunningExecutor::executor);
  }

  private void registerGauge(
      MeterRegistry meters,
      String name,
      String description,
      ToDoubleFunction<ExecutorStatus> getValue) {
    Gauge.builder(
            name,
            () -> streamExecutors().map(ObjectExecutor::getStatus).mapToDouble(getValue).sum())
        .description(description)
        .register(meters);
  }

  /** Returns the Unix time, corrected by the store's clocks. */
  public long getTimeMillis() {
    return leaseRenewer.getTimeMillis();
  }
}
