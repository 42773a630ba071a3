package dev.leasehold.protocol.control;

import java.util.List;

/** The recent client calls of the function {@code name}, counted in {@link LatencyBuckets}. */
public record MethodLatency(
    String name, List<Long> bucketCounts, long errorCount, double maxMillis) {}
