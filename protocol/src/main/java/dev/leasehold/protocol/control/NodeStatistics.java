package dev.leasehold.protocol.control;

import java.util.List;
import java.util.Map;

/**
 * A node's load since its previous heartbeat.
 *
 * @param rates events per second, by name
 * @param histograms for each name, the number of samples in each of the {@link LatencyBuckets}
 */
public record NodeStatistics(
    boolean isReady,
    boolean isDraining,
    long activeObjectCount,
    double cpuCores,
    long heapBytes,
    Map<String, Double> rates,
    Map<String, List<Long>> histograms) {}
