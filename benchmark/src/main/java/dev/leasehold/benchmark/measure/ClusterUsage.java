package dev.leasehold.benchmark.measure;

import dev.leasehold.benchmark.load.LatencySummary;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * The work and resource use of a cluster between two samples. Tick lateness is the upper bound of a
 * histogram bucket. Memory is the resident set at the end. Resource figures are 0 for a remote
 * cluster, and those other than CPU also outside Linux.
 *
 * @param networkMegabytesPerSecond all loopback traffic of the machine, clients included
 */
public record ClusterUsage(
    double seconds,
    double ticksPerSecond,
    double objectCallsPerSecond,
    double turnsPerSecond,
    long activationCount,
    long expiredRegistrationCount,
    LatencySummary tickLateness,
    double workerCores,
    double storeCores,
    double generatorCores,
    double workerGibibytes,
    double storeGibibytes,
    double diskWriteMegabytesPerSecond,
    double networkMegabytesPerSecond) {
  private static final double GIBIBYTE = 1 << 30;

  public static ClusterUsage computeBetween(Sample start, Sample end) {
    double seconds = (end.timeNanos - start.timeNanos) / 1e9;
    ToDoubleFunction<Quantity> change =
        quantity -> end.getValue(quantity) - start.getValue(quantity);
    return new ClusterUsage(
        seconds,
        change.applyAsDouble(Quantity.TICKS) / seconds,
        change.applyAsDouble(Quantity.OBJECT_CALLS) / seconds,
        change.applyAsDouble(Quantity.TURNS) / seconds,
        (long) change.applyAsDouble(Quantity.ACTIVATIONS),
        (long) change.applyAsDouble(Quantity.EXPIRED_REGISTRATIONS),
        summarizeLateness(start, end),
        change.applyAsDouble(Quantity.WORKER_CPU_SECONDS) / seconds,
        change.applyAsDouble(Quantity.STORE_CPU_SECONDS) / seconds,
        change.applyAsDouble(Quantity.GENERATOR_CPU_SECONDS) / seconds,
        end.getValue(Quantity.WORKER_RESIDENT_BYTES) / GIBIBYTE,
        end.getValue(Quantity.STORE_RESIDENT_BYTES) / GIBIBYTE,
        change.applyAsDouble(Quantity.DISK_WRITE_BYTES) / 1e6 / seconds,
        change.applyAsDouble(Quantity.LOOPBACK_BYTES) / 1e6 / seconds);
  }

  /** Returns the CPU of workers and store nodes, without the load generator. */
  public double sumCores() {
    return workerCores + storeCores;
  }

  public double sumGibibytes() {
    return workerGibibytes + storeGibibytes;
  }

  private static LatencySummary summarizeLateness(Sample start, Sample end) {
    NavigableMap<Double, Double> buckets = new TreeMap<>(end.latenessBuckets);
    buckets.replaceAll((bound, count) -> count - start.latenessBuckets.getOrDefault(bound, 0.0));
    double count = buckets.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
    return new LatencySummary(
        (long) count,
        findBoundMillis(buckets, 0.5 * count),
        findBoundMillis(buckets, 0.99 * count),
        findBoundMillis(buckets, 0.999 * count),
        findBoundMillis(buckets, count));
  }

  private static double findBoundMillis(NavigableMap<Double, Double> buckets, double minCount) {
    return buckets.entrySet().stream()
        .filter(bucket -> minCount > 0 && bucket.getValue() >= minCount)
        .mapToDouble(bucket -> bucket.getKey() * 1000)
        .findFirst()
        .orElse(0);
  }
}
