package dev.leasehold.benchmark.measure;

import dev.leasehold.benchmark.load.LatencySummary;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * The work and resource use of a cluster between two samples. Tick lateness is the upper bound of a
 * histogram bucket. Memory is the resident set at the end. Resource figures other than CPU are 0
 * for a remote cluster and outside Linux.
 *
 * @param tickLateness includes the ticks that fell due and did not run
 * @param workerCores includes separate gateways, as does {@code workerGibibytes}
 * @param stealCores what the host withheld from the machine that runs the benchmark
 * @param hopMicrosByStage the mean of each stage that the nodes time
 * @param networkMegabytesPerSecond all loopback traffic of the machine, clients included
 */
public record ClusterUsage(
    double seconds,
    double ticksPerSecond,
    double objectCallsPerSecond,
    double localMessagesPerSecond,
    double turnsPerSecond,
    long activationCount,
    long expiredRegistrationCount,
    LatencySummary tickLateness,
    double workerCores,
    double storeCores,
    double generatorCores,
    double idleCores,
    double stealCores,
    double workerGibibytes,
    double storeGibibytes,
    double diskGibibytes,
    double diskWriteMegabytesPerSecond,
    double networkMegabytesPerSecond,
    Map<String, Double> framesPerTurn,
    Map<String, Double> hopMicrosByStage) {
  private static final double GIBIBYTE = 1 << 30;

  public static ClusterUsage computeBetween(Sample start, Sample end) {
    double seconds = (end.timeNanos - start.timeNanos) / 1e9;
    ToDoubleFunction<Quantity> change =
        quantity -> end.getValue(quantity) - start.getValue(quantity);
    return new ClusterUsage(
        seconds,
        change.applyAsDouble(Quantity.TICKS) / seconds,
        change.applyAsDouble(Quantity.OBJECT_CALLS) / seconds,
        change.applyAsDouble(Quantity.LOCAL_MESSAGES) / seconds,
        change.applyAsDouble(Quantity.TURNS) / seconds,
        (long) change.applyAsDouble(Quantity.ACTIVATIONS),
        (long) change.applyAsDouble(Quantity.EXPIRED_REGISTRATIONS),
        summarizeLateness(start, end),
        change.applyAsDouble(Quantity.WORKER_CPU_SECONDS) / seconds,
        change.applyAsDouble(Quantity.STORE_CPU_SECONDS) / seconds,
        change.applyAsDouble(Quantity.GENERATOR_CPU_SECONDS) / seconds,
        change.applyAsDouble(Quantity.IDLE_SECONDS) / seconds,
        change.applyAsDouble(Quantity.STEAL_SECONDS) / seconds,
        end.getValue(Quantity.WORKER_RESIDENT_BYTES) / GIBIBYTE,
        end.getValue(Quantity.STORE_RESIDENT_BYTES) / GIBIBYTE,
        end.getValue(Quantity.DISK_USED_BYTES) / GIBIBYTE,
        change.applyAsDouble(Quantity.DISK_WRITE_BYTES) / 1e6 / seconds,
        change.applyAsDouble(Quantity.LOOPBACK_BYTES) / 1e6 / seconds,
        divideChanges(
            start.frameCounts, end.frameCounts, _ -> change.applyAsDouble(Quantity.TURNS)),
        divideChanges(
            start.hopSeconds,
            end.hopSeconds,
            stage ->
                (end.hopCounts.getOrDefault(stage, 0.0) - start.hopCounts.getOrDefault(stage, 0.0))
                    / 1e6));
  }

  /** Returns the CPU of workers and store nodes, without the load generator. */
  public double sumCores() {
    return workerCores + storeCores;
  }

  public double sumGibibytes() {
    return workerGibibytes + storeGibibytes;
  }

  /**
   * Divides each total's change by its {@code divisor}, and leaves out those whose divisor is 0.
   */
  private static Map<String, Double> divideChanges(
      Map<String, Double> start, Map<String, Double> end, ToDoubleFunction<String> divisor) {
    Map<String, Double> quotients = new TreeMap<>(end);
    quotients.keySet().removeIf(key -> divisor.applyAsDouble(key) <= 0);
    quotients.replaceAll(
        (key, total) -> (total - start.getOrDefault(key, 0.0)) / divisor.applyAsDouble(key));
    return quotients;
  }

  /**
   * Ticks that fell due and that no worker has counted get the least lateness that they can have,
   * which is that of the most recent ones.
   */
  private static LatencySummary summarizeLateness(Sample start, Sample end) {
    NavigableMap<Double, Double> buckets = computeLatenessBuckets(start, end);
    double dueCount = end.getValue(Quantity.DUE_TICKS) - start.getValue(Quantity.DUE_TICKS);
    double missingCount = dueCount - buckets.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
    if (dueCount > 0 && missingCount > 0) {
      double duePerSecond = dueCount * 1e9 / (end.timeNanos - start.timeNanos);
      buckets.replaceAll((bound, count) -> count + Math.min(missingCount, duePerSecond * bound));
    }
    return summarizeBuckets(buckets, buckets.getOrDefault(Double.POSITIVE_INFINITY, 0.0));
  }

  /** Summarizes the workers' histogram alone. The count is that of the ticks that ran. */
  static LatencySummary summarizeReportedLateness(Sample start, Sample end) {
    return summarizeBuckets(
        computeLatenessBuckets(start, end),
        end.getValue(Quantity.TICKS) - start.getValue(Quantity.TICKS));
  }

  private static NavigableMap<Double, Double> computeLatenessBuckets(Sample start, Sample end) {
    NavigableMap<Double, Double> buckets = new TreeMap<>(end.latenessBuckets);
    buckets.replaceAll((bound, count) -> count - start.latenessBuckets.getOrDefault(bound, 0.0));
    return buckets;
  }

  private static LatencySummary summarizeBuckets(
      NavigableMap<Double, Double> buckets, double tickCount) {
    double count = buckets.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
    return new LatencySummary(
        Math.round(tickCount),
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
