package dev.leasehold.gateway.admin;

import dev.leasehold.protocol.control.LatencyBuckets;
import dev.leasehold.protocol.control.MethodLatency;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** The recent latency of one function's client calls, over all gateways. */
record LatencyRow(
    String name,
    long callCount,
    long errorCount,
    double p50Millis,
    double p99Millis,
    double maxMillis) {
  /** Returns the {@code limit} functions with the highest 99th percentile. */
  static List<LatencyRow> mergeLatencies(List<MethodLatency> latencies, int limit) {
    return latencies.stream().collect(Collectors.groupingBy(MethodLatency::name)).values().stream()
        .map(LatencyRow::mergeFunction)
        .sorted(Comparator.comparingDouble(LatencyRow::p99Millis).reversed())
        .limit(limit)
        .toList();
  }

  private static LatencyRow mergeFunction(List<MethodLatency> parts) {
    long[] counts = new long[parts.getFirst().bucketCounts().size()];
    Arrays.setAll(
        counts, index -> parts.stream().mapToLong(part -> part.bucketCounts().get(index)).sum());
    double maxMillis = parts.stream().mapToDouble(MethodLatency::maxMillis).max().orElseThrow();
    return new LatencyRow(
        parts.getFirst().name(),
        Arrays.stream(counts).sum(),
        parts.stream().mapToLong(MethodLatency::errorCount).sum(),
        Math.min(maxMillis, LatencyBuckets.estimateQuantileMillis(counts, 0.5)),
        Math.min(maxMillis, LatencyBuckets.estimateQuantileMillis(counts, 0.99)),
        maxMillis);
  }
}
