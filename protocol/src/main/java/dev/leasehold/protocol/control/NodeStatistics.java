package dev.leasehold.protocol.control;

import dev.leasehold.protocol.shard.ShardResponse;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A node's load since its previous heartbeat.
 *
 * @param rates events per second, by name
 * @param histograms for each name, the number of samples in each of the {@link LatencyBuckets}
 * @param sequencerCores the CPU use of the thread of each shard replica, by shard ID
 */
public record NodeStatistics(
    boolean isReady,
    boolean isDraining,
    long activeObjectCount,
    double cpuCores,
    long heapBytes,
    Map<String, Double> rates,
    Map<String, List<Long>> histograms,
    Map<Integer, Double> sequencerCores) {
  /** Creates the statistics of a node without replicas. */
  public NodeStatistics(
      boolean isReady,
      boolean isDraining,
      long activeObjectCount,
      double cpuCores,
      long heapBytes,
      Map<String, Double> rates,
      Map<String, List<Long>> histograms) {
    this(isReady, isDraining, activeObjectCount, cpuCores, heapBytes, rates, histograms, Map.of());
  }

  /** Returns the mean load of the executors that serve a shard, from 0 to 1. */
  public static double computeWorkerLoad(ShardResponse.Status shard) {
    return shard.registrations().stream()
            .mapToInt(ShardResponse.RegistrationStatus::loadPermille)
            .average()
            .orElse(0)
        / 1000;
  }

  /** Returns the load of a shard's busiest sequencer among {@code nodes}, from 0 to 1. */
  public static double findSequencerLoad(List<ControlResponse.NodeStatus> nodes, int shardId) {
    return nodes.stream()
        .filter(ControlResponse.NodeStatus::isUp)
        .map(ControlResponse.NodeStatus::statistics)
        .filter(Objects::nonNull)
        .mapToDouble(statistics -> statistics.sequencerCores().getOrDefault(shardId, 0.0))
        .max()
        .orElse(0);
  }
}
