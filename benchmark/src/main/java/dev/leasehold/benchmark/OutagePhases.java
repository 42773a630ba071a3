package dev.leasehold.benchmark;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.benchmark.FaultInjector.Failure;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.access.Zones;
import dev.leasehold.protocol.ShardMap;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Runs the faults that leave several store nodes down for the whole of their phases. */
record OutagePhases(
    TargetCluster cluster,
    FaultInjector injector,
    PhaseRunner runner,
    double rate,
    Duration duration,
    Consumer<String> progress) {
  private static final Duration BASELINE_DURATION = Duration.ofSeconds(10);
  private static final Duration RESTART_DURATION = Duration.ofSeconds(5);

  /** Runs {@link Fault#ZONE_AND_STORE_KILL}, and returns the plan with its repair. */
  PhasePlan runZoneAndStoreKill() throws IOException, InterruptedException {
    LocalCluster local = cluster.getLocalCluster();
    // The first zone has two of five store nodes.
    PhasePlan zonePlan =
        injector.planFailure(
            Zones.listNodesInZoneOf(local, local.getStores().getFirst().name()), Failure.KILL);
    runPhase(Fault.ZONE_AND_STORE_KILL + ", the zone", duration, zonePlan);
    for (String description : List.of("a leader", "the next leader")) {
      String leader = injector.selectLeader();
      String name = Fault.ZONE_AND_STORE_KILL + ", " + description;
      runPhase(name, RESTART_DURATION, injector.planFailure(List.of(leader), Failure.KILL));
      runPhase(
          WorldReport.REPAIR_PREFIX + name,
          RESTART_DURATION,
          new PhasePlan(
              _ -> {
                local.startNode(leader);
                local.waitUntilReady(leader);
                cluster.refreshNodes();
              }));
    }
    return zonePlan;
  }

  /** Runs {@link Fault#SHARD_OUTAGE}, and returns the plan with its repair. */
  PhasePlan runShardOutage() throws IOException, InterruptedException {
    List<JsonNode> shards = cluster.getApi().getStatus().path("shards").valueStream().toList();
    JsonNode failedShard = shards.getLast();
    List<String> nodeNames = selectMajority(failedShard, shards.subList(0, shards.size() - 1));
    try (ProbeLoad probes = injector.createProbeLoad(id -> !containsObject(failedShard, id))) {
      progress.accept(
          "The other shards have %d%% of the ticking objects"
              .formatted(100 * probes.getObjectCount() / injector.sampleObjects().size()));
      runProbedPhase("before " + Fault.SHARD_OUTAGE, BASELINE_DURATION, probes, List.of());
      runProbedPhase(Fault.SHARD_OUTAGE.toString(), duration, probes, nodeNames);
    }
    return new PhasePlan(_ -> {}, _ -> cluster.restartMissingNodes());
  }

  /** Returns a majority of the replicas of {@code shard}, without which the others keep theirs. */
  private static List<String> selectMajority(JsonNode shard, List<JsonNode> otherShards) {
    List<String> names =
        listReplicas(shard).stream()
            .sorted(
                Comparator.comparing(
                        (String name) ->
                            otherShards.stream()
                                .anyMatch(other -> other.path("leader").asText().equals(name)))
                    .thenComparingLong(
                        name ->
                            otherShards.stream()
                                .filter(other -> listReplicas(other).contains(name))
                                .count()))
            .limit(listReplicas(shard).size() / 2 + 1)
            .toList();
    if (otherShards.isEmpty()
        || otherShards.stream()
            .map(OutagePhases::listReplicas)
            .anyMatch(
                replicas ->
                    2 * replicas.stream().filter(names::contains).count() > replicas.size())) {
      throw new IllegalArgumentException(
          "%s needs a second shard that survives the loss of %s, as with --shards 2 --stores 4"
              .formatted(Fault.SHARD_OUTAGE, names));
    }
    return names;
  }

  private static List<String> listReplicas(JsonNode shard) {
    return shard.path("replicas").valueStream().map(JsonNode::asText).toList();
  }

  /** The status has each range as its first and last hash, in hexadecimal. */
  private static boolean containsObject(JsonNode shard, String objectId) {
    long hash =
        ShardMap.createUniform(1, /* usesPartitionKeys= */ true).computeRoutingHash(objectId);
    return shard
        .path("ranges")
        .valueStream()
        .map(range -> range.asText().split("-", -1))
        .anyMatch(
            bounds ->
                Long.parseLong(bounds[0], 16) <= hash && hash <= Long.parseLong(bounds[1], 16));
  }

  private void runProbedPhase(
      String name, Duration probedDuration, ProbeLoad probes, List<String> killedNames)
      throws IOException, InterruptedException {
    runPhase(
        name,
        probedDuration,
        new PhasePlan(
            _ -> {
              for (String nodeName : killedNames) {
                cluster.excludeStoppedNode(cluster.getRunningNode(nodeName));
                cluster.getLocalCluster().killNode(nodeName);
              }
              progress.accept(
                  "%s: writes to the other shards took %s ms"
                      .formatted(name, probes.measureLatency(probedDuration).formatPercentiles()));
            }));
  }

  private void runPhase(String name, Duration minDuration, PhasePlan plan)
      throws IOException, InterruptedException {
    runner.runPhase(name, rate, 1, minDuration, plan);
  }
}
