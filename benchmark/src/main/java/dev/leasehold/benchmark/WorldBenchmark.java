package dev.leasehold.benchmark;

import dev.leasehold.benchmark.access.ClusterApi;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.LoadGenerator;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.Sample;
import dev.leasehold.benchmark.measure.TimelineRecorder;
import dev.leasehold.benchmark.world.SimulatedPlayer;
import dev.leasehold.benchmark.world.WorldLayout;
import dev.leasehold.benchmark.world.WorldModel;
import dev.leasehold.benchmark.world.WorldSnapshot;
import dev.leasehold.benchmark.world.WorldVerifier;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs the reference load against the example world and checks the outcome.
 *
 * <p>The world is read with ticks paused before and after the load. All checks compare those two
 * snapshots, so a run can start from whatever state the previous one left.
 */
public final class WorldBenchmark {
  private static final int BURST_FACTOR = 3;
  private static final double MAX_HELD_DELAY_MILLIS = 1000;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(3);

  /** Lets the previous phase's last commands finish, so that a fault does not count against it. */
  private static final Duration GAP_BEFORE_FAULT = Duration.ofSeconds(1);

  /** An orc's respawn delay, and 1 s for its timer to run. */
  private static final Duration RESPAWN_WAIT = Duration.ofSeconds(11);

  /** A run in which most commands are refused would check, and cost, too little. */
  private static final double MAX_REFUSED_FRACTION = 0.25;

  private final TargetCluster cluster;
  private final ClusterApi api;
  private final WorldOptions options;
  private final Consumer<String> progress;
  private final WorldLayout layout;
  private final WorldInstaller installer;
  private final ClusterSampler sampler;
  private final FaultInjector injector;
  private final Violations violations = new Violations();

  public WorldBenchmark(TargetCluster cluster, WorldOptions options, Consumer<String> progress)
      throws IOException {
    this.cluster = cluster;
    this.options = options;
    this.progress = progress;
    api = cluster.getApi();
    layout =
        new WorldLayout(options.scale(), options.storedObjectCount(), options.smallObjectCount());
    installer = new WorldInstaller(cluster);
    sampler = new ClusterSampler(cluster);
    injector = new FaultInjector(cluster, sampler, installer, layout);
  }

  public WorldReport run() throws IOException, InterruptedException {
    Duration importDuration = installer.installWorld(layout, progress);
    var model = new WorldModel(layout, readIdleWorld());
    List<SimulatedPlayer> players = createPlayers(model);
    try (var timeline = new TimelineRecorder(sampler);
        var generator = new LoadGenerator(players, violations)) {
      generator.connectClients(
          api.getUrls(), cluster.getAuthorityFile(), timeline.getLatencies(), options.seed());
      sampler.setGeneratorProcesses(generator.listProcesses());
      var tickWindow = new TickWindow(api);
      injector.waitForTickingObjects(System.currentTimeMillis());
      tickWindow.markAllTicking();

      var runner = new PhaseRunner(generator, sampler, timeline, progress);
      runPhases(runner, model);
      timeline.stopSampling();
      generator.drainCommands();
      boolean isOnSchedule = Polling.waitUntil(CATCH_UP_TIMEOUT, this::areTicksOnSchedule);
      tickWindow.pauseTicks();
      Duration clockShift = tickWindow.measureClockShift();
      if (clockShift.abs().compareTo(TickWindow.TICK_INTERVAL) > 0) {
        progress.accept(
            "The wall clock shifted by "
                + clockShift.toMillis()
                + " ms, so tick counts may be outside their expected range");
      }
      // Timers fire while ticks are paused, and the snapshot is not atomic.
      cluster.getAdminClient().waitUntilIdle(IDLE_TIMEOUT);
      Polling.sleepFor(RESPAWN_WAIT);

      var verifier = new WorldVerifier(model, readIdleWorld(), violations);
      // Ticks that an overloaded cluster has yet to run are late, not lost.
      verifier.verifyTicks(
          isOnSchedule ? tickWindow.getMinTickCount() : 1, tickWindow.getMaxTickCount());
      verifier.verifyMigrations(installer.getOrcStateVersion() - 1);
      verifier.verifyState(players, api::inspect);
      List<WorldReport.Phase> phases = runner.summarizePhases();
      verifyRefusals(phases);
      progress.accept("Verified");
      return new WorldReport(
          options.scale(),
          options.seed(),
          Runtime.getRuntime().availableProcessors(),
          cluster.getRunningNodes().stream().filter(TargetCluster.Node::isWorker).count(),
          api.getStatus().path("shards").size(),
          layout.getStoredCount(),
          layout.getTickingCount(),
          players.size(),
          importDuration.toMillis() / 1000.0,
          phases,
          isOnSchedule && phases.stream().allMatch(WorldBenchmark::isLoadHeld),
          violations.getCount(),
          violations.getExamples(),
          timeline.listPoints());
    }
  }

  private WorldSnapshot readIdleWorld() throws IOException, InterruptedException {
    progress.accept("Reading " + layout.getTickingCount() + " objects");
    cluster.getAdminClient().waitUntilIdle(IDLE_TIMEOUT);
    return new WorldSnapshot(layout, api::inspect);
  }

  private List<SimulatedPlayer> createPlayers(WorldModel model) {
    progress.accept("Connecting " + layout.getPlayerCount() + " players");
    String[] tokens = new String[layout.getPlayerCount()];
    Parallel.forEachIndex(
        tokens.length,
        4 * api.getUrls().size(),
        index -> tokens[index] = api.createPlayerToken(WorldLayout.formatPlayerId(index)));
    var random = new SplittableRandom(options.seed());
    return IntStream.range(0, tokens.length)
        .mapToObj(index -> new SimulatedPlayer(model, index, tokens[index], random.split()))
        .toList();
  }

  private void runPhases(PhaseRunner runner, WorldModel model)
      throws IOException, InterruptedException {
    double rate = layout.getPlayerCount() * options.loadFactor();
    Duration rampDuration = options.warmUp().dividedBy(3);
    runner.runPhase("ramp-up", rate / 4, rampDuration, FaultInjector.Plan.NONE);
    runner.runPhase("warm-up", rate, options.warmUp().minus(rampDuration), FaultInjector.Plan.NONE);
    runner.runPhase(
        WorldReport.STEADY_STATE_PHASE, rate, options.duration(), FaultInjector.Plan.NONE);
    for (Fault fault : options.faults()) {
      Polling.sleepFor(GAP_BEFORE_FAULT);
      model.setAuctionPeak(fault == Fault.AUCTION_PEAK);
      runner.runPhase(
          fault.toString(),
          rate * model.getTotalCommandWeight() / 100,
          fault == Fault.BURST ? BURST_FACTOR : 1,
          options.faultDuration(),
          injector.planFault(fault));
      model.setAuctionPeak(false);
      runner.runPhase(
          "after " + fault,
          rate,
          options.faultDuration().multipliedBy(fault == Fault.BURST ? 2 : 1),
          injector.planRepair(fault));
    }
  }

  /** Observes one tick interval, in which every object has a tick. */
  private boolean areTicksOnSchedule() {
    Sample start = sampler.takeSample();
    Polling.sleepFor(TickWindow.TICK_INTERVAL);
    LatencySummary lateness =
        ClusterUsage.computeBetween(start, sampler.takeSample()).tickLateness();
    return lateness.maxMillis() <= MAX_HELD_DELAY_MILLIS;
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
    if (refusedCount >= MAX_REFUSED_FRACTION * commandCount) {
      violations.add(refusedCount + " of " + commandCount + " commands were refused");
    }
  }
}
