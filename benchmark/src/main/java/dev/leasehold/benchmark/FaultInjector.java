package dev.leasehold.benchmark;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.access.TargetCluster.Node;
import dev.leasehold.benchmark.load.CommandSender;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.RecoveryMeter;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.Quantity;
import dev.leasehold.benchmark.workload.ObjectReader;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.machine.Throttle;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plans the faults that stop nodes, and measures the recovery from them as clients see it. */
final class FaultInjector {
  /** How nodes fail. */
  enum Failure {
    KILL,
    /** SIGSTOP, and SIGKILL at the repair. */
    SILENCE,
    /** SIGSTOP, and SIGCONT at the repair. */
    PAUSE
  }

  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(150);

  /**
   * A store node's failure reaches all objects, and a write to each would be a fault of its own.
   */
  private static final int SAMPLE_SIZE = 1000;

  private static final int MAX_WARM_UP_ROUND_COUNT = 15;

  /** Covers the difference between machines' clocks, so that no old process answers a probe. */
  private static final Duration EXTERNAL_STOP_TIME = Duration.ofSeconds(1);

  private final TargetCluster cluster;
  private final ClusterSampler sampler;
  private final List<String> tickingObjects;
  private final Violations violations;
  private final Map<String, Long> probeCounts = new ConcurrentHashMap<>();
  private final Set<String> earlierTargets = new HashSet<>();

  FaultInjector(
      TargetCluster cluster,
      ClusterSampler sampler,
      List<String> tickingObjects,
      Violations violations) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.tickingObjects = tickingObjects;
    this.violations = violations;
  }

  /**
   * Returns workers around the median number of objects. It avoids those that lost their players.
   */
  List<String> selectWorkers(int count) {
    List<JsonNode> workers = cluster.getApi().listWorkerStatuses();
    ToLongFunction<JsonNode> getObjectCount = node -> node.path("activeObjectCount").longValue();
    long medianCount =
        workers.stream().mapToLong(getObjectCount).sorted().toArray()[workers.size() / 2];
    return workers.stream()
        .sorted(
            Comparator.comparing(
                    (JsonNode node) -> earlierTargets.contains(node.path("name").asText()))
                .thenComparingLong(
                    node -> Math.abs(getObjectCount.applyAsLong(node) - medianCount)))
        .limit(count)
        .map(node -> node.path("name").asText())
        .toList();
  }

  /** Returns the store node that leads the most shards. */
  String selectLeader() {
    List<String> leaders = cluster.getApi().listShardLeaders();
    return Collections.max(
        leaders, Comparator.comparingInt(name -> Collections.frequency(leaders, name)));
  }

  PhasePlan planFailure(List<String> nodeNames, Failure failure)
      throws IOException, InterruptedException {
    List<Node> nodes = nodeNames.stream().map(cluster::getRunningNode).toList();
    earlierTargets.addAll(nodeNames);
    LocalCluster local = cluster.getLocalCluster();
    return planProbedFault(
        nodes,
        () -> {
          nodes.forEach(
              failure == Failure.KILL ? cluster::excludeStoppedNode : cluster::excludeSilentNode);
          return System.nanoTime();
        },
        _ -> {
          for (Node node : nodes) {
            if (failure == Failure.KILL) {
              requireNonNull(node.process()).destroyForcibly();
            } else {
              local.pauseNode(node.name());
            }
          }
        },
        _ -> {
          for (Node node : nodes) {
            if (failure == Failure.PAUSE) {
              local.resumeNode(node.name());
            } else {
              cluster.excludeStoppedNode(node);
              local.killNode(node.name());
            }
          }
          cluster.restartMissingNodes();
        });
  }

  /** The node stays in use, so the figure is the time until the latency is normal. */
  PhasePlan planThrottling(String nodeName) {
    var throttle = new Throttle(requireNonNull(cluster.getRunningNode(nodeName).process()));
    return new PhasePlan(_ -> throttle.start(), _ -> throttle.stop());
  }

  /** Plans the measurement of a failure that the user causes at {@code time}. */
  PhasePlan planExternalFault(List<String> nodeNames, Instant time)
      throws IOException, InterruptedException {
    List<Node> nodes = nodeNames.stream().map(cluster::getRunningNode).toList();
    return planProbedFault(
        nodes,
        () -> {
          nodes.forEach(cluster::excludeStoppedNode);
          return sleepUntil(time);
        },
        _ -> {},
        _ -> {});
  }

  /** Players keep trying to reconnect, because the benchmark does not know when the nodes start. */
  PhasePlan planExternalRestart(Instant time) throws IOException, InterruptedException {
    return planProbedRestart(
        () -> sleepUntil(time), _ -> Thread.sleep(EXTERNAL_STOP_TIME), _ -> {});
  }

  /** Returns {@code time} as a value of {@link System#nanoTime}. */
  private static long sleepUntil(Instant time) {
    long timeNanos = System.nanoTime() + Duration.between(Instant.now(), time).toNanos();
    Polling.sleepUntil(timeNanos);
    return timeNanos;
  }

  PhasePlan planRollingRestart() {
    return new PhasePlan(
        statistics -> {
          List<Node> nodes =
              cluster.getRunningNodes().stream()
                  .sorted(Comparator.comparing(node -> !node.isStore()))
                  .toList();
          statistics.getRecoveryMeter().markSignal(nodes.size() + " nodes", System.nanoTime());
          for (Node node : nodes) {
            cluster.excludeDrainingNode(node);
            cluster.getLocalCluster().stopNode(node.name());
            cluster.excludeStoppedNode(node);
            cluster.restartMissingNodes();
          }
          statistics.getRecoveryMeter().markAvailable("ready", System.nanoTime());
        });
  }

  PhasePlan planRestart() throws IOException, InterruptedException {
    return planProbedRestart(
        () -> {
          cluster.getRunningNodes().forEach(cluster::excludeStoppedNode);
          return System.nanoTime();
        },
        _ -> cluster.getLocalCluster().killAllNodes(),
        _ -> cluster.restartMissingNodes());
  }

  private PhasePlan planProbedRestart(
      LongSupplier awaitSignalTime, PhasePlan.Action stop, PhasePlan.Action start)
      throws IOException, InterruptedException {
    var prober = new Prober(cluster, List.of(), sampleObjects(), probeCounts, violations);
    return new PhasePlan(
        statistics -> {
          try (prober) {
            RecoveryMeter meter = statistics.getRecoveryMeter();
            meter.markSignal("all nodes", awaitSignalTime.getAsLong());
            stop.run(statistics);
            prober.sendProbes(meter);
            start.run(statistics);
            waitForTickingObjects();
            meter.markPart("ticking", System.nanoTime());
            prober.awaitAcknowledgements();
          }
        });
  }

  /**
   * Sends a healthy cluster as many probes as a worker's failure will need, so that their code is
   * compiled before the first fault. No object changes its worker.
   */
  void warmUpProbes() throws IOException, InterruptedException {
    int roundCount =
        Math.ceilDiv(tickingObjects.size(), SAMPLE_SIZE * cluster.listWorkers().size());
    for (int round = 0; round < Math.min(roundCount, MAX_WARM_UP_ROUND_COUNT); round++) {
      probeSample();
    }
  }

  private void probeSample() throws IOException, InterruptedException {
    try (var prober = new Prober(cluster, List.of(), sampleObjects(), probeCounts, violations)) {
      var meter = new RecoveryMeter();
      meter.markSignal("warm-up", System.nanoTime());
      prober.sendProbes(meter);
      prober.awaitAcknowledgements();
    }
  }

  /** Connects a load for a sample of the ticking objects that match {@code filter}. */
  ProbeLoad createProbeLoad(Predicate<String> filter) throws IOException {
    return new ProbeLoad(
        new CommandSender(
            cluster::getGatewayUrls,
            cluster.getApi().getToken(),
            cluster.getAuthorityFile(),
            violations),
        sampleObjects().stream().filter(filter).toList(),
        probeCounts);
  }

  /** Checks that no acknowledged probe was lost or repeated. */
  void verifyProbes(ObjectReader reader) {
    reader.readObjects(
        List.copyOf(probeCounts.keySet()),
        (id, inspection) ->
            violations.checkEqual(
                id + " probeCount",
                requireNonNull(probeCounts.get(id)),
                inspection.at("/state/probeCount").longValue()));
  }

  /** Waits until every ticking object has been placed on a running worker. */
  private void waitForTickingObjects() {
    waitForPlacement(/* listsObjects= */ true);
  }

  /**
   * Listing millions of objects takes minutes. An object that is still inactive when this returns
   * has too few ticks in the final check, which thus becomes no weaker.
   */
  void waitForFirstPlacement() {
    waitForPlacement(/* listsObjects= */ false);
  }

  private void waitForPlacement(boolean listsObjects) {
    LongSupplier countTicking =
        () -> (long) sampler.takeSample().getValue(Quantity.TICKING_OBJECTS);
    var progress =
        new PlacementProgress(tickingObjects, () -> cluster.getApi().listActiveObjects());
    if (!Polling.waitUntil(
        RECOVERY_TIMEOUT,
        RECOVERY_POLL_INTERVAL,
        () ->
            listsObjects
                ? progress.isComplete(countTicking.getAsLong(), System.nanoTime())
                : progress.isSettled(countTicking.getAsLong(), System.nanoTime()))) {
      throw new IllegalStateException(
          "Only %d of %d ticking objects are active after %d s"
              .formatted(
                  countTicking.getAsLong(), tickingObjects.size(), RECOVERY_TIMEOUT.toSeconds()));
    }
  }

  /** {@code awaitSignalTime} returns the time from which the recovery counts, once it has come. */
  private PhasePlan planProbedFault(
      List<Node> nodes,
      LongSupplier awaitSignalTime,
      PhasePlan.Action signal,
      PhasePlan.Action repair)
      throws IOException, InterruptedException {
    Set<String> failedObjects = ConcurrentHashMap.newKeySet();
    Parallel.forEach(
        nodes.stream().filter(Node::isWorker).toList(),
        worker -> failedObjects.addAll(cluster.getApi().listObjects(worker.name())));
    Set<String> probedObjects = new HashSet<>(failedObjects);
    if (probedObjects.isEmpty() || !nodes.stream().allMatch(Node::isWorker)) {
      probedObjects.addAll(sampleObjects());
    }
    var prober = new Prober(cluster, nodes, probedObjects, probeCounts, violations);
    return new PhasePlan(
        nodes.stream().map(Node::role).collect(Collectors.toSet()),
        failedObjects,
        statistics -> {
          try (prober) {
            statistics
                .getRecoveryMeter()
                .markSignal(probedObjects.size() + " objects", awaitSignalTime.getAsLong());
            signal.run(statistics);
            prober.sendProbes(statistics.getRecoveryMeter());
            prober.awaitAcknowledgements();
          }
        },
        repair);
  }

  List<String> sampleObjects() {
    int stride = Math.ceilDiv(tickingObjects.size(), SAMPLE_SIZE);
    return IntStream.iterate(0, index -> index < tickingObjects.size(), index -> index + stride)
        .mapToObj(tickingObjects::get)
        .toList();
  }
}
