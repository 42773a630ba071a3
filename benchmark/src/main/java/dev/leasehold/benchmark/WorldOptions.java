package dev.leasehold.benchmark;

import java.time.Duration;
import java.util.List;

/**
 * The parameters of one run of {@link WorldBenchmark}.
 *
 * @param scale the fraction of the reference world's objects and load
 * @param smallObjectCount dormant objects without padding, in addition to {@code storedObjectCount}
 * @param loadFactor multiplies the command rate alone
 * @param faultDuration the least time for which each fault, and the repair after it, is observed
 */
public record WorldOptions(
    double scale,
    int storedObjectCount,
    int smallObjectCount,
    double loadFactor,
    long seed,
    Duration warmUp,
    Duration duration,
    List<Fault> faults,
    Duration faultDuration) {}
