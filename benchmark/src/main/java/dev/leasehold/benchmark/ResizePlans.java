package dev.leasehold.benchmark;

import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.RecoveryMeter;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.transport.machine.Polling;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Plans the phases that add and remove workers. */
record ResizePlans(TargetCluster cluster) {
  /** Objects are even once no worker has less than this fraction of the mean. */
  private static final double MIN_EVEN_FRACTION = 2.0 / 3;

  private static final Duration EVEN_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  PhasePlan planScaleOut() {
    return new PhasePlan(
        statistics -> {
          RecoveryMeter meter = statistics.getRecoveryMeter();
          int addedCount = cluster.listWorkers().size();
          meter.markSignal(addedCount + " new workers", System.nanoTime());
          for (int count = 0; count < addedCount; count++) {
            cluster.getLocalCluster().addNode(NodeRole.WORKER);
          }
          cluster.restartMissingNodes();
          meter.markAvailable("ready", System.nanoTime());
          boolean isEven = Polling.waitUntil(EVEN_TIMEOUT, POLL_INTERVAL, this::areObjectsEven);
          meter.markPart(isEven ? "even" : "NOT even", System.nanoTime());
        });
  }

  PhasePlan planScaleIn() {
    List<TargetCluster.Node> workers = cluster.listWorkers();
    List<TargetCluster.Node> removed =
        workers.subList(Math.ceilDiv(workers.size(), 2), workers.size());
    return new PhasePlan(
        statistics -> {
          removed.forEach(cluster::excludeStoppedNode);
          RecoveryMeter meter = statistics.getRecoveryMeter();
          meter.markSignal(removed.size() + " stopped workers", System.nanoTime());
          try (var tasks = new TaskGroup(Math.max(1, removed.size()))) {
            tasks.runForEach(removed, worker -> cluster.getLocalCluster().stopNode(worker.name()));
          }
          meter.markAvailable("drained", System.nanoTime());
        },
        _ -> cluster.restartMissingNodes());
  }

  private boolean areObjectsEven() {
    LongSummaryStatistics counts =
        cluster.getApi().listWorkerStatuses().stream()
            .mapToLong(node -> node.path("activeObjectCount").longValue())
            .summaryStatistics();
    return counts.getCount() == cluster.listWorkers().size()
        && counts.getMin() >= MIN_EVEN_FRACTION * counts.getAverage();
  }
}
