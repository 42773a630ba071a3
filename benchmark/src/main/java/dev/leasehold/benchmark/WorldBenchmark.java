package dev.leasehold.benchmark;

import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.benchmark.access.BulkImport;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.breakdown.HardwareLimit;
import dev.leasehold.benchmark.breakdown.NodeInterval;
import dev.leasehold.benchmark.generator.GeneratorGroup;
import dev.leasehold.benchmark.generator.GeneratorSource;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.LoadGenerator;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.Scrape;
import dev.leasehold.benchmark.measure.TickStatus;
import dev.leasehold.benchmark.measure.TimelineRecorder;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.ObjectReader;
import dev.leasehold.benchmark.workload.SnapshotVerifier;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Workload} and checks the outcome.
 *
 * <p>The world is read with ticks paused before and after the load. All checks compare those two
 * snapshots, so a run can start from whatever state the previous one left.
 */
public final class WorldBenchmark {
  private static final double MAX_HELD_DELAY_MILLIS = 1000;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(3);
  private static final int TOKEN_CONCURRENCY = 64;
  private static final int MAX_GATEWAY_CONNECTION_COUNT = 65_536;

  /** A run in which most commands are refused would check, and cost, too little. */
  private static final double MAX_REFUSED_FRACTION = 0.25;

  /** What is measured after the load. */
  private record FinalCheck(
      double clockUncertaintyMillis,
      boolean isOnSchedule,
      @Nullable LatencySummary idleChain,
      @Nullable HardwareLimit limit,
      @Nullable String failure) {
    static final FinalCheck PENDING =
        new FinalCheck(0, false, null, null, "it has not ended, and open commands are not counted");
  }

  private final TargetCluster cluster;
  private final WorldOptions options;
  private final Workload workload;
  private final Violations violations;
  private final Consumer<String> progress;
  private final List<String> tickingObjects;
  private final WorldInstaller installer;
  private final ClusterSampler sampler;
  private final FaultInjector injector;
  private final ObjectReader reader;

  public WorldBenchmark(
      TargetCluster cluster, WorldOptions options, Violations violations, Consumer<String> progress)
      throws IOException {
    this.cluster = cluster;
    this.options = options;
    this.violations = violations;
    this.progress = progress;
    workload = options.workload();
    tickingObjects = workload.listTickingObjects();
    installer = new WorldInstaller(cluster, workload, options.hasZones());
    sampler = new ClusterSampler(cluster);
    injector = new FaultInjector(cluster, sampler, tickingObjects, violations);
    reader = new BatchReader(cluster.getApi(), workload.listLargeObjects());
  }

  /**
   * A failure after the start of the load is returned in the report, with the figures so far.
   *
   * @param onLoadEnded gets a preliminary report, because an overloaded cluster can need many
   *     minutes for the final check
   */
  public WorldReport run(Consumer<WorldReport> onLoadEnded)
      throws IOException, InterruptedException {
    options.externalFaults().stream()
        .flatMap(fault -> fault.nodeNames().stream())
        .filter(name -> !WorldOptions.ExternalFault.ROLES.contains(name))
        .forEach(cluster::getRunningNode);
    requireEnoughGateways();
    options.faults().forEach(this::requireSurvivors);
    long workerCount = cluster.listWorkers().size();
    int shardCount = cluster.getApi().listShardLeaders().size();
    try (var source =
            new GeneratorSource(
                options.generatorCount(), options.remoteGenerators(), cluster.getAuthorityFile());
        var generators = new GeneratorGroup(source, options.definition(), workload, violations)) {
      var tokens = CompletableFuture.supplyAsync(this::createTokens, Thread::startVirtualThread);
      Duration importDuration =
          installer.installWorld(
              tickingObjects.size(),
              options.definition().describeVariant(),
              () -> importWorld(generators),
              progress);
      WorldSnapshot before = readIdleWorld();
      progress.accept(
          "Connecting %d players from %d generators"
              .formatted(workload.getPlayerCount(), options.generatorCount()));
      cluster.setGatewayListener(generators::setGatewayUrls);
      generators.connectPlayers(before, tokens.join(), options.seed());
      sampler.setGeneratorProcesses(source.listProcesses());
      double clockUncertaintyMillis = 0;
      var timeline = new TimelineRecorder(sampler);
      var runner =
          new PhaseRunner(generators, sampler, timeline, workload.getHotObject(), progress);
      Function<FinalCheck, WorldReport> createReport =
          check -> {
            List<WorldReport.Phase> phases = runner.summarizePhases();
            return new WorldReport(
                options.description(),
                options.definition().scale(),
                options.seed(),
                Runtime.getRuntime().availableProcessors(),
                workerCount,
                shardCount,
                options.generatorCount(),
                check.clockUncertaintyMillis(),
                workload.getStoredCount(),
                tickingObjects.size(),
                workload.getPlayerCount(),
                importDuration.toMillis() / 1000.0,
                phases,
                runner.getNormalMillis(),
                runner.getSteadyStateThreadUsage(),
                check.idleChain(),
                runner.createBreakdown(
                    check.limit(), workload.getHopCounts(), check.idleChain(), shardCount),
                check.isOnSchedule() && phases.stream().allMatch(WorldBenchmark::isLoadHeld),
                check.failure(),
                violations.getCount(),
                violations.getExamples(),
                timeline.listPoints());
          };
      boolean isOnSchedule = false;
      LatencySummary idleChain = null;
      HardwareLimit limit = null;
      String failure = null;
      try (timeline) {
        var tickWindow = new TickWindow(cluster.getApi());
        injector.waitForFirstPlacement();
        tickWindow.markAllTicking();
        sampler.expectTicks((double) tickingObjects.size() / TickWindow.TICK_INTERVAL.toSeconds());
        new PhaseSchedule(options, cluster, generators, installer, injector, runner, progress)
            .runPhases();
        timeline.stopSampling();
        onLoadEnded.accept(createReport.apply(FinalCheck.PENDING));
        clockUncertaintyMillis = generators.measureClockUncertaintyMillis();
        try {
          generators.drainCommands();
        } finally {
          generators.collectStatistics();
        }
        Supplier<LatencySummary> observeInterval =
            () -> sampler.measureTickLateness(TickWindow.TICK_INTERVAL);
        TickStatus tickStatus =
            TickStatus.waitUntilOnSchedule(tickingObjects.size(), observeInterval);
        progress.accept("Ticks after the load: " + tickStatus);
        isOnSchedule = tickStatus == TickStatus.ON_SCHEDULE;
        if (tickStatus == TickStatus.CATCHING_UP) {
          long maxBacklog = tickingObjects.size() * tickWindow.countElapsedIntervals();
          progress.accept(
              "Ticks after the catch-up: "
                  + TickStatus.waitForCatchUp(tickingObjects.size(), maxBacklog, observeInterval));
        }
        verifyWorld(before, generators, tickWindow);
        sampler.takeSample();
        List<Scrape> idleScrapes = sampler.listLatestScrapes();
        idleChain = IdleChain.measureLatency(cluster, violations);
        sampler.takeSample();
        limit =
            HardwareLimit.measure(
                cluster.getRunningNodes().stream().map(TargetCluster.Node::url).toList(),
                NodeInterval.computeBetween(idleScrapes, sampler.listLatestScrapes()));
      } catch (IOException | RuntimeException e) {
        failure = e.toString();
        progress.accept("The run failed: " + failure);
      }
      verifyRefusals(runner.summarizePhases());
      return createReport.apply(
          new FinalCheck(clockUncertaintyMillis, isOnSchedule, idleChain, limit, failure));
    }
  }

  private void importWorld(GeneratorGroup generators) {
    if (options.remoteGenerators() != null && cluster.getOtherInstallation() == null) {
      generators.importWorld(cluster.getAdminClient());
    } else {
      BulkImport.importChunks(cluster, workload.getChunkCount(), workload::generateChunk);
    }
  }

  private void requireEnoughGateways() {
    int gatewayCount = cluster.getGatewayUrls().size();
    int maxCount =
        Math.min(
            MAX_GATEWAY_CONNECTION_COUNT,
            cluster.isLocal() ? GeneratorSource.getMaxSocketCount() : Integer.MAX_VALUE);
    if (workload.getPlayerCount() > (long) gatewayCount * maxCount) {
      throw new IllegalArgumentException(
          "%d players need more than %d gateways or workers, because each can hold %d connections"
              .formatted(workload.getPlayerCount(), gatewayCount, maxCount));
    }
  }

  /** Refuses a fault that would leave the cluster without a role, before the import. */
  private void requireSurvivors(Fault fault) {
    if (fault != Fault.GATEWAY_KILL && !fault.needsZones()) {
      return;
    }
    LocalCluster local = cluster.getLocalCluster();
    int gatewayCount = local.getGateways().size();
    if (fault == Fault.GATEWAY_KILL && gatewayCount < 2) {
      throw new IllegalArgumentException(fault + " needs --gateways 2 or more");
    }
    int minStoreCount = fault == Fault.ZONE_AND_STORE_KILL ? 5 : 3;
    if (fault.needsZones()
        && (local.getStores().size() < minStoreCount
            || local.getWorkers().size() < 2
            || gatewayCount == 1)) {
      throw new IllegalArgumentException(
          "%s needs %d store nodes, 2 workers, and no or several gateways"
              .formatted(fault, minStoreCount));
    }
  }

  private List<String> createTokens() {
    String[] tokens = new String[workload.getPlayerCount()];
    Parallel.forEachIndex(
        tokens.length,
        TOKEN_CONCURRENCY,
        index ->
            tokens[index] = cluster.getApi().createPlayerToken(Workload.formatPlayerId(index)));
    return List.of(tokens);
  }

  private WorldSnapshot readIdleWorld() throws IOException, InterruptedException {
    progress.accept("Reading " + tickingObjects.size() + " objects");
    cluster.getAdminClient().waitUntilIdle(IDLE_TIMEOUT);
    return WorldSnapshot.readObjects(tickingObjects, reader);
  }

  private void verifyWorld(WorldSnapshot before, GeneratorGroup generators, TickWindow tickWindow)
      throws IOException, InterruptedException {
    tickWindow.pauseTicks();
    Duration clockShift = tickWindow.measureClockShift();
    if (clockShift.abs().compareTo(TickWindow.TICK_INTERVAL) > 0) {
      progress.accept(
          "The wall clock shifted by "
              + clockShift.toMillis()
              + " ms, so tick counts may be outside their expected range");
    }
    // Timers fire while ticks are paused, and the snapshot is not atomic.
    generators.waitForTimers();
    WorldSnapshot after = readIdleWorld();
    var verifier = new SnapshotVerifier(before, after, violations);
    verifier.verifyTicks(tickWindow.getMinTickCount(), tickWindow.getMaxTickCount());
    verifier.verifyMigrations(workload.getMigratedType(), installer.getStateVersion() - 1);
    Effects effects = generators.verifyPlayers(after);
    verifier.verifyAssets(workload.getItemCount(), effects.movedItems(), reader);
    injector.verifyProbes(reader);
    workload.verifyEffects(before, after, effects, violations);
    progress.accept("Verified");
  }

  private static boolean isLoadHeld(WorldReport.Phase phase) {
    double delayMillis =
        Math.max(phase.commands().p99Millis(), phase.usage().tickLateness().p99Millis());
    return !phase.outcomeCounts().containsKey(LoadGenerator.UNSENT)
        && (!phase.name().equals(WorldReport.STEADY_STATE_PHASE)
            || delayMillis <= MAX_HELD_DELAY_MILLIS);
  }

  private void verifyRefusals(List<WorldReport.Phase> phases) {
    long commandCount = phases.stream().mapToLong(phase -> phase.commands().count()).sum();
    long refusedCount =
        phases.stream().mapToLong(phase -> phase.sumOutcomes(LoadGenerator.REFUSED_PREFIX)).sum();
    if (refusedCount > MAX_REFUSED_FRACTION * commandCount) {
      violations.add(refusedCount + " of " + commandCount + " commands were refused");
    }
  }
}
