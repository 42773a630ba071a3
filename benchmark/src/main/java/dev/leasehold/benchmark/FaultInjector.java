package dev.leasehold.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.Quantity;
import dev.leasehold.benchmark.measure.Sample;
import dev.leasehold.benchmark.world.WorldLayout;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies faults to a cluster and measures the time until it has recovered. */
final class FaultInjector {
  /** Starts a fault and returns once the cluster has recovered. */
  interface Action {
    WorldReport.@Nullable Recovery run() throws IOException, InterruptedException;
  }

  /**
   * A fault whose target has been chosen. {@code failedObjects} are the target worker's objects.
   */
  record Plan(Set<String> failedObjects, Action action) {
    static final Plan NONE = new Plan(Set.of(), () -> null);
  }

  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(150);

  private final TargetCluster cluster;
  private final ClusterSampler sampler;
  private final WorldInstaller installer;
  private final WorldLayout layout;
  private @Nullable String pausedWorker;

  FaultInjector(
      TargetCluster cluster, ClusterSampler sampler, WorldInstaller installer, WorldLayout layout) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.installer = installer;
    this.layout = layout;
  }

  Plan planFault(Fault fault) {
    return switch (fault) {
      case WORKER_KILL, WORKER_PAUSE -> planWorkerFault(findMedianWorker(), fault);
      case AUCTION_KILL ->
          planWorkerFault(cluster.getApi().findWorker(WorldLayout.AUCTION_HOUSE), fault);
      case STORE_KILL -> planStoreKill();
      case HOT_SWAP -> new Plan(Set.of(), this::swapScripts);
      case RESTART -> new Plan(Set.of(), this::restartCluster);
      case BURST, AUCTION_PEAK -> Plan.NONE;
    };
  }

  /** Returns a plan that resumes or restarts the nodes that the last fault stopped. */
  Plan planRepair(Fault fault) {
    if (fault == Fault.HOT_SWAP || fault == Fault.BURST || fault == Fault.AUCTION_PEAK) {
      return Plan.NONE;
    }
    return new Plan(
        Set.of(),
        () -> {
          if (pausedWorker != null) {
            cluster.getLocalCluster().resumeNode(pausedWorker);
            pausedWorker = null;
          }
          cluster.restartMissingNodes();
          return null;
        });
  }

  /**
   * Waits until the running workers hold every ticking object. Returns the seconds from {@code
   * startMillis} until the last one was ready to run, which does not depend on the poll interval.
   */
  double waitForTickingObjects(long startMillis) {
    while (true) {
      Sample sample = sampler.takeSample();
      long tickingCount = (long) sample.getValue(Quantity.TICKING_OBJECTS);
      if (tickingCount >= layout.getTickingCount()) {
        return Math.max(0, sample.getLastRecoveryMillis() - startMillis) / 1000.0;
      }
      if (System.currentTimeMillis() - startMillis > RECOVERY_TIMEOUT.toMillis()) {
        throw new IllegalStateException(
            "Only %d of %d ticking objects are active after %d s"
                .formatted(tickingCount, layout.getTickingCount(), RECOVERY_TIMEOUT.toSeconds()));
      }
      Polling.sleepFor(RECOVERY_POLL_INTERVAL);
    }
  }

  private Plan planWorkerFault(String worker, Fault fault) {
    Set<String> objects = cluster.getApi().listObjects(worker);
    return new Plan(
        objects,
        () -> {
          cluster.excludeNode(worker);
          long startMillis = System.currentTimeMillis();
          if (fault == Fault.WORKER_PAUSE) {
            pausedWorker = worker;
            cluster.getLocalCluster().pauseNode(worker);
          } else {
            cluster.getLocalCluster().killNode(worker);
          }
          return new WorldReport.Recovery(
              waitForTickingObjects(startMillis), objects.size() + " objects");
        });
  }

  private String findMedianWorker() {
    List<String> workers =
        cluster
            .getApi()
            .getStatus()
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("role").asText().equals("worker"))
            .sorted(Comparator.comparingLong(node -> node.path("activeObjectCount").longValue()))
            .map(node -> node.path("name").asText())
            .toList();
    return workers.get(workers.size() / 2);
  }

  private Plan planStoreKill() {
    JsonNode shards = cluster.getApi().getStatus().path("shards");
    Map<String, List<Integer>> shardsByLeader = new TreeMap<>();
    for (JsonNode shard : shards) {
      shardsByLeader
          .computeIfAbsent(shard.path("leader").asText(), _ -> new ArrayList<>())
          .add(shard.path("id").intValue());
    }
    Map.Entry<String, List<Integer>> target =
        Collections.max(
            shardsByLeader.entrySet(), Comparator.comparingInt(entry -> entry.getValue().size()));
    List<String> probeRooms =
        target.getValue().stream()
            .flatMap(shardId -> findRoom(shardId, shards.size()).stream())
            .toList();
    return new Plan(
        Set.of(),
        () -> {
          long startNanos = System.nanoTime();
          cluster.getLocalCluster().findProcess(target.getKey()).orElseThrow().destroyForcibly();
          // "leave" by a caller that is not in the room changes nothing, but needs a commit.
          Parallel.forEach(probeRooms, room -> cluster.getApi().call(room, "leave", Map.of()));
          return new WorldReport.Recovery(
              (System.nanoTime() - startNanos) / 1e9, probeRooms.size() + " shards");
        });
  }

  private Optional<String> findRoom(int shardId, int shardCount) {
    return IntStream.range(0, layout.getRoomCount())
        .mapToObj(WorldLayout::formatRoomId)
        .filter(room -> ObjectIds.getShardId(room, shardCount) == shardId)
        .findFirst();
  }

  private WorldReport.Recovery swapScripts() {
    long startNanos = System.nanoTime();
    installer.deployMigration();
    return new WorldReport.Recovery((System.nanoTime() - startNanos) / 1e9, "deployment");
  }

  private WorldReport.Recovery restartCluster() throws IOException, InterruptedException {
    long startMillis = System.currentTimeMillis();
    cluster.getLocalCluster().killAllNodes();
    cluster.restartMissingNodes();
    return new WorldReport.Recovery(
        waitForTickingObjects(startMillis), layout.getTickingCount() + " objects");
  }
}
