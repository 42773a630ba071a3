package dev.leasehold.benchmark.store;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.measure.ThreadSample.ThreadUsage;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The results of a {@link StoreBenchmark}. After a {@code failure} it has the earlier ones. */
public record StoreReport(
    int shardCount,
    List<Measurement> measurements,
    @Nullable String failure,
    long violationCount,
    List<String> violations) {
  private static final int MAX_THREAD_NAME_COUNT = 7;

  /**
   * One interval of saturation.
   *
   * @param commitLatency from sending a batch until its acknowledgement arrives
   * @param threadUsage the sums over the nodes that lead a shard, and over the other nodes
   */
  public record Measurement(
      int recordsPerBatch,
      int backlogMessageCount,
      double recordsPerSecond,
      double meanRecordsPerBatch,
      double meanRecordBytes,
      LatencySummary commitLatency,
      double generatorCores,
      Map<String, List<ThreadUsage>> threadUsage) {}

  /** Returns the threads of each measurement, and then the main figures. */
  public String formatText() {
    var text = new Formatter(Locale.ROOT);
    for (Measurement measurement : measurements) {
      measurement
          .threadUsage()
          .forEach((group, threads) -> appendThreads(text, measurement, group, threads));
    }
    for (Measurement measurement : measurements) {
      text.format("%s%n", formatMeasurement(measurement));
    }
    violations.forEach(violation -> text.format("VIOLATION: %s%n", violation));
    if (failure != null) {
      text.format("The run failed: %s%n", failure);
    }
    return text.format("Violations: %d.", violationCount).toString();
  }

  static String formatMeasurement(Measurement measurement) {
    return String.format(
        Locale.ROOT,
        "%s: %.0f records/s of %.0f bytes, %.1f per batch; commit %s ms; generator %.2f cores",
        formatTitle(measurement),
        measurement.recordsPerSecond(),
        measurement.meanRecordBytes(),
        measurement.meanRecordsPerBatch(),
        measurement.commitLatency().formatPercentiles(),
        measurement.generatorCores());
  }

  private static String formatTitle(Measurement measurement) {
    return "Batches of "
        + measurement.recordsPerBatch()
        + ", backlog "
        + measurement.backlogMessageCount();
  }

  private void appendThreads(
      Formatter text, Measurement measurement, String group, List<ThreadUsage> threads) {
    text.format(
        "%s, %s: %.2f cores%n",
        formatTitle(measurement), group, threads.stream().mapToDouble(ThreadUsage::cores).sum());
    for (ThreadUsage thread : threads.subList(0, Math.min(threads.size(), MAX_THREAD_NAME_COUNT))) {
      text.format(
          "  %-15s %5.2f cores; busiest thread %.2f, %.3f us/record%n",
          thread.name(),
          thread.cores(),
          thread.maxCores(),
          1e6 * thread.maxCores() * shardCount / measurement.recordsPerSecond());
    }
  }
}
