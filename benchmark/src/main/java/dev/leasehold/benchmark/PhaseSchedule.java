package dev.leasehold.benchmark;

import dev.leasehold.benchmark.FaultInjector.Failure;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.access.Zones;
import dev.leasehold.benchmark.generator.GeneratorGroup;
import dev.leasehold.benchmark.load.CommandStatistics;
import dev.leasehold.benchmark.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Turns the options of a run into its sequence of phases. */
record PhaseSchedule(
    WorldOptions options,
    TargetCluster cluster,
    GeneratorGroup generators,
    WorldInstaller installer,
    FaultInjector injector,
    PhaseRunner runner,
    Consumer<String> progress) {
  /**
   * Lets the commands that a phase or the planning of a fault has delayed finish before the fault.
   */
  private static final Duration GAP_BEFORE_FAULT = Duration.ofSeconds(1);

  /** How long before an external fault its nodes' objects are listed, and its phase starts. */
  private static final Duration EXTERNAL_PLANNING_TIME = Duration.ofSeconds(10);

  private static final Duration EXTERNAL_LEAD_TIME = Duration.ofSeconds(1);
  private static final Duration ADMIN_REQUEST_INTERVAL = Duration.ofMillis(500);

  /** The phase of a restart lasts this many times as long as that of another fault. */
  private static final int RESTART_DURATION_FACTOR = 3;

  void runPhases() throws IOException, InterruptedException {
    Instant steadyStateEnd = Instant.now().plus(options.warmUp()).plus(options.duration());
    List<WorldOptions.ExternalFault> externalFaults =
        options.externalFaults().stream()
            .sorted(Comparator.comparing(fault -> fault.getTime(steadyStateEnd)))
            .toList();
    for (WorldOptions.ExternalFault fault : externalFaults) {
      progress.accept(
          "The fault of %s is due at %d"
              .formatted(
                  fault.nodeNames().getFirst(), fault.getTime(steadyStateEnd).getEpochSecond()));
    }
    runWarmUp();
    runner.runSteadyStatePhase(getRate(), options.duration(), cluster.getApi().listShardLeaders());
    var archivePlans = new ArchivePlans(cluster, progress);
    for (Fault fault : options.faults()) {
      applyFault(fault, archivePlans);
    }
    for (WorldOptions.ExternalFault fault : externalFaults) {
      observeExternalFault(fault, fault.getTime(steadyStateEnd));
      cluster.refreshNodes();
    }
  }

  private void runWarmUp() throws IOException, InterruptedException {
    if (options.faults().contains(Fault.COLD_START)) {
      runner.runPhase(Fault.COLD_START.toString(), getRate(), 1, options.warmUp(), PhasePlan.NONE);
      injector.warmUpProbes();
      return;
    }
    Duration rampDuration = options.warmUp().dividedBy(3);
    runner.runPhase(
        "ramp-up", getRate() / 4, 1, rampDuration, new PhasePlan(_ -> injector.warmUpProbes()));
    runner.runPhase("warm-up", getRate(), 1, options.warmUp().minus(rampDuration), PhasePlan.NONE);
  }

  /**
   * A fault that comes too early is reported as missed, and the run continues to its final check.
   */
  private void observeExternalFault(WorldOptions.ExternalFault fault, Instant time)
      throws IOException, InterruptedException {
    String name = "external " + fault.nodeNames().getFirst();
    Instant phaseStart = time.minus(EXTERNAL_LEAD_TIME);
    if (Instant.now().isAfter(phaseStart)) {
      cluster.getRunningNodes().stream()
          .filter(node -> fault.nodeNames().contains(node.name()))
          .forEach(cluster::excludeStoppedNode);
      runner.runPhase("MISSED " + name, getRate(), 1, options.faultDuration(), PhasePlan.NONE);
      return;
    }
    Thread.sleep(Duration.between(Instant.now(), time.minus(EXTERNAL_PLANNING_TIME)));
    cluster.refreshNodes();
    boolean isRestart = fault.nodeNames().contains(WorldOptions.ExternalFault.ALL_NODES);
    PhasePlan plan =
        fault.nodeNames().contains(WorldOptions.ExternalFault.NO_NODE)
            ? PhasePlan.NONE
            : isRestart
                ? injector.planExternalRestart(time)
                : injector.planExternalFault(
                    fault.nodeNames().stream().map(this::resolveRole).distinct().toList(), time);
    Duration duration =
        options.faultDuration().multipliedBy(isRestart ? RESTART_DURATION_FACTOR : 1);
    Thread.sleep(Duration.between(Instant.now(), phaseStart));
    runner.runPhase(name, getRate(), 1, duration.plus(EXTERNAL_LEAD_TIME), plan);
  }

  private String resolveRole(String name) {
    return switch (name) {
      case WorldOptions.ExternalFault.LEADER -> injector.selectLeader();
      case WorldOptions.ExternalFault.HOT_WORKER -> findHotWorker();
      default -> name;
    };
  }

  private void applyFault(Fault fault, ArchivePlans archivePlans)
      throws IOException, InterruptedException {
    switch (fault) {
      case COLD_START -> {} // It has replaced the warm-up.
      case WORKER_KILL -> failNodes(fault, injector.selectWorkers(1), Failure.KILL);
      case WORKER_SILENCE -> failNodes(fault, injector.selectWorkers(1), Failure.SILENCE);
      case WORKER_PAUSE -> failNodes(fault, injector.selectWorkers(1), Failure.PAUSE);
      case AUCTION_KILL -> failNodes(fault, List.of(findHotWorker()), Failure.KILL);
      case AUCTION_SILENCE -> failNodes(fault, List.of(findHotWorker()), Failure.SILENCE);
      case STORE_KILL -> failNodes(fault, List.of(injector.selectLeader()), Failure.KILL);
      case STORE_SILENCE -> failNodes(fault, List.of(injector.selectLeader()), Failure.SILENCE);
      case STORE_AND_WORKERS_KILL -> {
        List<String> nodeNames = new ArrayList<>(List.of(injector.selectLeader()));
        nodeNames.addAll(injector.selectWorkers(Math.ceilDiv(cluster.listWorkers().size(), 10)));
        failNodes(fault, nodeNames, Failure.KILL);
      }
      case WORKER_SLOW -> throttleNode(fault, injector.selectWorkers(1).getFirst());
      case AUCTION_SLOW -> throttleNode(fault, findHotWorker());
      case STORE_SLOW -> throttleNode(fault, injector.selectLeader());
      case GATEWAY_KILL ->
          failNodes(
              fault,
              List.of(cluster.getLocalCluster().getGateways().getFirst().name()),
              Failure.KILL);
      case ZONE_KILL ->
          failNodes(
              fault,
              Zones.listNodesInZoneOf(cluster.getLocalCluster(), injector.selectLeader()),
              Failure.KILL);
      case ZONE_AND_STORE_KILL ->
          runRepair(
              fault.toString(),
              options.repairDuration(),
              createOutagePhases().runZoneAndStoreKill());
      case SHARD_OUTAGE ->
          runRepair(
              fault.toString(), options.repairDuration(), createOutagePhases().runShardOutage());
      case SCALE_OUT ->
          runFault(
              fault,
              options.faultDuration(),
              new ResizePlans(cluster).planScaleOut(this::findHotWorker));
      case SCALE_IN ->
          runFault(fault, options.faultDuration(), new ResizePlans(cluster).planScaleIn());
      case SHARD_ADD ->
          runFault(fault, options.faultDuration(), new ShardPlans(cluster.getApi()).planAddition());
      case SHARD_REMOVE ->
          runFault(fault, options.faultDuration(), new ShardPlans(cluster.getApi()).planRemoval());
      case HOT_SWAP -> runFault(fault, options.faultDuration(), new PhasePlan(this::swapScripts));
      case ARCHIVE -> runFault(fault, options.faultDuration(), archivePlans.planCut());
      case ROLLING_RESTART ->
          runFault(fault, options.faultDuration(), injector.planRollingRestart());
      case RESTART ->
          runFault(
              fault,
              options.faultDuration().multipliedBy(RESTART_DURATION_FACTOR),
              injector.planRestart());
      case BURST -> {
        for (double factor : options.burstFactors()) {
          runBurst(factor);
        }
      }
      case AUCTION_PEAK -> {
        Thread.sleep(GAP_BEFORE_FAULT);
        generators.setPeak(true);
        runner.runPhase(
            fault.toString(),
            getRate() * (1 + Workload.PEAK_PERCENTAGE / 100),
            1,
            options.faultDuration(),
            PhasePlan.NONE);
        generators.setPeak(false);
        runRepair(fault.toString(), options.repairDuration(), PhasePlan.NONE);
      }
    }
  }

  private OutagePhases createOutagePhases() {
    return new OutagePhases(
        cluster, injector, runner, getRate(), options.faultDuration(), progress);
  }

  private void throttleNode(Fault fault, String nodeName) throws IOException, InterruptedException {
    runFault(fault, options.faultDuration(), injector.planThrottling(nodeName));
  }

  private void failNodes(Fault fault, List<String> nodeNames, Failure failure)
      throws IOException, InterruptedException {
    runFault(fault, options.faultDuration(), injector.planFailure(nodeNames, failure));
  }

  private void runFault(Fault fault, Duration duration, PhasePlan plan)
      throws IOException, InterruptedException {
    Thread.sleep(GAP_BEFORE_FAULT);
    runner.runPhase(fault.toString(), getRate(), 1, duration, plan);
    runRepair(fault.toString(), options.repairDuration(), plan);
  }

  private void runBurst(double factor) throws IOException, InterruptedException {
    String name =
        Fault.BURST + " " + BigDecimal.valueOf(factor).stripTrailingZeros().toPlainString() + "x";
    Thread.sleep(GAP_BEFORE_FAULT);
    try (ScheduledExecutorService admin = Executors.newSingleThreadScheduledExecutor()) {
      // On its own thread, so that a slow answer does not prolong the burst.
      PhasePlan.Action startRequests =
          statistics ->
              admin.scheduleWithFixedDelay(
                  () -> timeAdminRequest(statistics),
                  0,
                  ADMIN_REQUEST_INTERVAL.toMillis(),
                  TimeUnit.MILLISECONDS);
      var plan = new PhasePlan(startRequests, _ -> admin.shutdown());
      runner.runPhase(name, getRate(), factor, options.faultDuration(), plan);
      runRepair(name, options.repairDuration().multipliedBy(2), plan);
    }
  }

  private void runRepair(String faultName, Duration duration, PhasePlan plan)
      throws IOException, InterruptedException {
    runner.runPhase(
        WorldReport.REPAIR_PREFIX + faultName,
        getRate(),
        1,
        duration,
        new PhasePlan(plan.repair()));
  }

  private void timeAdminRequest(CommandStatistics statistics) {
    long startNanos = System.nanoTime();
    try {
      cluster.getApi().getStatus();
    } catch (UncheckedIOException _) {
      statistics.countOutcome(WorldReport.ADMIN_FAILURE);
    }
    statistics.recordAdminRequest(System.nanoTime() - startNanos);
  }

  private void swapScripts(CommandStatistics statistics) {
    statistics.getRecoveryMeter().markSignal("the migration", System.nanoTime());
    installer.deployMigration();
    statistics.getRecoveryMeter().markAvailable("deployed", System.nanoTime());
  }

  private String findHotWorker() {
    return cluster.getApi().findWorker(options.workload().getHotObject());
  }

  private double getRate() {
    return options.workload().getPlayerCount() * options.loadFactor();
  }
}
