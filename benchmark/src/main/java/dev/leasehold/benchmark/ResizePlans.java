package dev.leasehold.benchmark;

import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.RecoveryMeter;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.transport.machine.Polling;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Plans the phases that add and remove workers. */
record ResizePlans(TargetCluster cluster) {
  /** Objects are even once only the hot object's owner and successor have less of the mean. */
  private static final double MIN_EVEN_FRACTION = 2.0 / 3;

  private static final Duration EVEN_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** {@code findHotWorker} names the worker that the planner keeps free of other objects. */
  PhasePlan planScaleOut(Supplier<String> findHotWorker) {
    return new PhasePlan(
        statistics -> {
          RecoveryMeter meter = statistics.getRecoveryMeter();
          int addedCount = cluster.listWorkers().size();
          meter.markSignal(addedCount + " new workers", System.nanoTime());
          Set<String> addedNames = new HashSet<>();
          for (int count = 0; count < addedCount; count++) {
            addedNames.add(cluster.getLocalCluster().addNode(NodeRole.WORKER).name());
          }
          cluster.restartMissingNodes();
          meter.markAvailable("ready", System.nanoTime());
          boolean isEven =
              Polling.waitUntil(
                  EVEN_TIMEOUT, POLL_INTERVAL, () -> areObjectsEven(addedNames, findHotWorker));
          meter.markPart(isEven ? "even" : "NOT even", System.nanoTime());
        });
  }

  PhasePlan planScaleIn() {
    List<TargetCluster.Node> workers = cluster.listWorkers();
    List<TargetCluster.Node> removed =
        workers.subList(Math.ceilDiv(workers.size(), 2), workers.size());
    return new PhasePlan(
        statistics -> {
          removed.forEach(cluster::excludeDrainingNode);
          RecoveryMeter meter = statistics.getRecoveryMeter();
          meter.markSignal(removed.size() + " stopped workers", System.nanoTime());
          try (var tasks = new TaskGroup(Math.max(1, removed.size()))) {
            tasks.runForEach(removed, worker -> cluster.getLocalCluster().stopNode(worker.name()));
          }
          removed.forEach(cluster::excludeStoppedNode);
          meter.markAvailable("drained", System.nanoTime());
        },
        _ -> cluster.restartMissingNodes());
  }

  private boolean areObjectsEven(Set<String> addedNames, Supplier<String> findHotWorker) {
    Map<String, Long> counts =
        cluster.getApi().listWorkerStatuses().stream()
            .collect(
                Collectors.toMap(
                    node -> node.path("name").asText(),
                    node -> node.path("activeObjectCount").longValue()));
    double meanCount = counts.values().stream().collect(Collectors.averagingLong(count -> count));
    List<String> lightNames =
        counts.keySet().stream()
            .filter(name -> counts.getOrDefault(name, 0L) < MIN_EVEN_FRACTION * meanCount)
            .toList();
    if (counts.size() != cluster.listWorkers().size() || lightNames.size() > 2) {
      return false;
    }
    // The successor was chosen before the addition.
    String hotName = findHotWorker.get();
    List<String> others = lightNames.stream().filter(name -> !name.equals(hotName)).toList();
    return others.size() <= 1 && others.stream().noneMatch(addedNames::contains);
  }
}
