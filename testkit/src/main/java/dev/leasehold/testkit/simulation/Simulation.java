package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.history.CheckReport;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.TestWorld;
import dev.leasehold.testkit.history.Watcher;
import dev.leasehold.testkit.history.Workload;
import dev.leasehold.testkit.history.WorkloadOptions;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run of the test world. The safety phase has load and faults, and may end with a
 * lasting fault of a minority. In the liveness phase the faults have ended, and every operation
 * must finish, ticks must catch up and the world must become idle. The history is then checked
 * against every promise.
 */
public final class Simulation {
  private static final int RELEASE_COUNT = 4;
  private static final int MAX_OPEN_OPERATIONS = 150;
  private static final int LIVENESS_OPERATION_COUNT = 60;

  private final List<HistoryEvent> history;
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final FaultInjector faults;
  private final Workload workload;
  private final List<SimulatedWatcher> watchers;
  private final @Nullable SimulatedMoves moves;

  /** The kinds of cluster. One seed gives each an execution of its own. */
  public enum Layout {
    DEFAULT,
    /** Gateways, and so many workers that each serves a few shards. */
    CELLS,
    /** Shards are added and removed, and ranges move, all the time. Every fourth seed has cells. */
    MOVES
  }

  /**
   * The outcome of one seed.
   *
   * @param traceHash covers the time and content of every frame
   * @param failure the violations, or the exception that ended the run; null if the run passed
   */
  public record Result(
      long seed,
      long traceHash,
      long localMessageCount,
      List<HistoryEvent> history,
      @Nullable CheckReport report,
      @Nullable String failure) {
    static Result ofError(long seed, List<HistoryEvent> history, RuntimeException error) {
      StringWriter stackTrace = new StringWriter();
      error.printStackTrace(new PrintWriter(stackTrace));
      return new Result(seed, 0, 0, history, null, stackTrace.toString());
    }
  }

  private Simulation(
      long seed,
      SimulatedWorld world,
      List<HistoryEvent> history,
      boolean checksState,
      Layout layout) {
    this.history = history;
    boolean hasCells = layout == Layout.CELLS || (layout == Layout.MOVES && seed % 4 == 0);
    SplittableRandom random = new SplittableRandom(seed);
    ExecutorLimits limits = ExecutorLimits.DEFAULT.withIdleTimeout(50L << random.nextInt(10));
    int shardCount = random.nextBoolean() && !hasCells ? 1 : random.nextInt(2, 6);
    long clusterSeed = random.nextLong();
    var options =
        new SimulatedCluster.Options(
            random.nextInt(5) == 0 ? 5 : 3,
            shardCount,
            random.nextInt(1, 6),
            200_000L << random.nextInt(7),
            limits,
            generator -> drawHeapBytes(generator, shardCount),
            checksState);
    if (hasCells) {
      // A worker serves about half of the shards or fewer.
      options =
          options.withLayout(random.nextInt(3, 8), random.nextInt(16, 25), random.nextInt(1, 4), 3);
    }
    cluster = new SimulatedCluster(clusterSeed, world, options);
    // With most seeds, a commit takes as long as several hops.
    long commitDelayNanos =
        random.nextInt(4) == 0 ? 0 : Scheduler.MILLISECOND << random.nextInt(1, 5);
    cluster.shards.forEach(shard -> shard.addCommitDelay(commitDelayNanos));
    workload =
        new Workload(
            random.nextLong(),
            new WorkloadOptions(
                "s",
                random.nextInt(5) == 0 ? WorkloadOptions.Mix.AUCTION : WorkloadOptions.Mix.ALL,
                random.nextInt(2, 14),
                random.nextInt(2, 7),
                random.nextInt(1, 4)));
    long followerLagNanos =
        random.nextBoolean() ? 0 : Scheduler.MILLISECOND << random.nextInt(2, 10);
    cluster.shards.forEach(shard -> shard.setMaxFollowerLag(followerLagNanos));
    client = new SimulatedClient(cluster, history);
    faults = new FaultInjector(cluster, history, this::startChains);
    watchers =
        Watcher.listWatchers(workload.listCounterIds().subList(0, 2)).stream()
            .map(watcher -> new SimulatedWatcher(cluster, history, watcher, random.split()))
            .toList();
    moves = layout == Layout.MOVES ? new SimulatedMoves(cluster, random.nextLong()) : null;
    history.add(HistoryEvent.Header.of(seed, 10, true, !faults.changesClocks()));
  }

  /** Compiles the test world for {@link #runSeed}. */
  public static SimulatedWorld createWorld() {
    return new SimulatedWorld(
        IntStream.rangeClosed(1, RELEASE_COUNT).mapToObj(TestWorld::getSources).toList());
  }

  public static Result runSeed(long seed, SimulatedWorld world) {
    return runSeed(seed, world, Layout.DEFAULT);
  }

  public static Result runSeed(long seed, SimulatedWorld world, Layout layout) {
    return runSeed(seed, world, /* checksState= */ true, layout);
  }

  /** Without {@code checksState}, the trace is the same and only the history is checked. */
  static Result runSeed(long seed, SimulatedWorld world, boolean checksState) {
    return runSeed(seed, world, checksState, Layout.DEFAULT);
  }

  static Result runSeed(long seed, SimulatedWorld world, boolean checksState, Layout layout) {
    List<HistoryEvent> history = new ArrayList<>();
    try {
      Simulation simulation = new Simulation(seed, world, history, checksState, layout);
      simulation.runLivenessPhase(simulation.runSafetyPhase());
      CheckReport report = CheckReport.check(new History(history));
      return new Result(
          seed,
          simulation.cluster.network.getTraceHash(),
          simulation.cluster.getLocalMessageCount(),
          history,
          report,
          report.isPassed() ? null : report.formatChecks());
    } catch (RuntimeException error) {
      return Result.ofError(seed, history, error);
    }
  }

  private Duration runSafetyPhase() {
    client.runOperations(workload.createSetupOperations());
    workload.listCounterIds().subList(0, 2).forEach(client::recordEvents);
    watchers.forEach(SimulatedWatcher::maintainWatch);
    faults.start();
    if (moves != null) {
      int stepsPerFault = 8 << cluster.random.nextInt(5);
      faults.interruptMoveSteps(
          (_, _) ->
              cluster.random.nextInt(stepsPerFault) == 0
                  ? cluster.pickRandom(List.of(MoveStepFaults.Fault.values()))
                  : null);
      moves.startRandomChanges();
    }
    long startNanos = cluster.scheduler.getNanoTime();
    long endNanos = startNanos + cluster.random.nextInt(6, 16) * Scheduler.SECOND;
    long maxIntervalNanos = (30L << cluster.random.nextInt(3)) * Scheduler.MILLISECOND;
    while (cluster.scheduler.getNanoTime() < endNanos || !faults.hasInjectedFault()) {
      int loadFactor = faults.isOverloaded() ? 2 : 1;
      for (int count = loadFactor * cluster.random.nextInt(1, 6);
          count > 0 && client.getOpenOperationCount() < loadFactor * MAX_OPEN_OPERATIONS;
          count--) {
        client.startOperation(
            createOperation(), cluster.random.nextInt(10) == 0 ? 1 : Integer.MAX_VALUE);
      }
      cluster.scheduler.runFor(cluster.random.nextLong(maxIntervalNanos));
    }
    faults.stop();
    if (moves != null && !cluster.catalog.hostsEveryShardOnEveryStore()) {
      // The lasting faults spare a majority only of the shards that exist when they begin.
      moves.stopAdditions();
    }
    if (cluster.random.nextBoolean()) {
      runWithFaultyMinority();
    }
    if (moves != null) {
      moves.stopChanges();
    }
    return Duration.ofNanos(cluster.scheduler.getNanoTime() - startNanos);
  }

  /** While a connected majority of the stores and one worker exist, every object must answer. */
  private void runWithFaultyMinority() {
    // With no delay, nodes that were down start into the faults. With one, they own objects first.
    cluster.scheduler.runFor(cluster.random.nextInt(2) * Scheduler.SECOND);
    client.setGateway(faults.injectMinorityFaults());
    Workload.listObjectIds(history).forEach(client::startProbe);
    client.runOperations(
        workload.listCounterIds().stream()
            .map(id -> workload.createOperation(id, "append"))
            .toList());
    client.setGateway(null);
    faults.stop();
  }

  private void runLivenessPhase(Duration faultDuration) {
    watchers.forEach(SimulatedWatcher::beginSettling);
    long startNanos = cluster.scheduler.getNanoTime();
    client.runOperations(
        Stream.generate(this::createOperation).limit(LIVENESS_OPERATION_COUNT).toList());
    if (moves != null) {
      moves.finishChanges();
    }
    List<Operation> uncontendedCraft = workload.createUncontendedCraft();
    uncontendedCraft.forEach(operation -> client.runOperations(List.of(operation)));
    // Late ticks run at twice their rate, so catching up takes as long as the outage.
    cluster.runFor(faultDuration.plusNanos(cluster.scheduler.getNanoTime() - startNanos));
    client.runOperations(Workload.createTeardownOperations(history));
    cluster.runFor(Duration.ofMillis(2 * Workload.MAX_TIMER_DELAY_MILLIS));
    cluster.waitUntilIdle();
    watchers.forEach(SimulatedWatcher::finishWatch);
    if (moves != null) {
      moves.checkCleanup();
    }
    List<ShardResponse.ObjectSummary> quarantined =
        cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED);
    if (!quarantined.isEmpty()) {
      throw new IllegalStateException("Objects were quarantined: " + quarantined);
    }
    client.recordFinalStates(Workload.listObjectIds(history));
    if (!new History(history).hasEndedUnrefused(uncontendedCraft.getLast())) {
      throw new IllegalStateException("An uncontended craft failed: " + uncontendedCraft.getLast());
    }
  }

  private void startChains() {
    if (client.getOpenOperationCount() < MAX_OPEN_OPERATIONS) {
      client.startOperation(workload.createChain(cluster.random.nextInt(4, 12)), Integer.MAX_VALUE);
      client.startOperation(workload.createChain(cluster.random.nextInt(4, 12)), Integer.MAX_VALUE);
    }
  }

  /** Two thirds of the replicas have room for only 3 to 50 messages per shard of the cluster. */
  private static long drawHeapBytes(RandomGenerator random, int shardCount) {
    return random.nextInt(3) == 0
        ? SimulatedCluster.LARGE_HEAP_BYTES
        : (5_120L * shardCount) << random.nextInt(5);
  }

  private Operation createOperation() {
    return workload.nextOperation(
        SimulatedProcess.START_TIME_MILLIS + cluster.getTimeMicros() / 1000);
  }
}
