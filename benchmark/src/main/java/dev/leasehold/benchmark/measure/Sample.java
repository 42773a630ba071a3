package dev.leasehold.benchmark.measure;

import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Readings of one process, or their sum over the cluster, at one time. */
public final class Sample {

  final long timeNanos = System.nanoTime();
  final Map<Quantity, Double> values = new EnumMap<>(Quantity.class);

  /** Cumulative tick counts by upper bound of lateness, in seconds. */
  final NavigableMap<Double, Double> latenessBuckets = new TreeMap<>();

  /** Frames between workers and shards, by the counting node's role and the direction. */
  final Map<String, Double> frameCounts = new TreeMap<>();

  /** The totals of each stage of a hop, by the timing node's role and the stage. */
  final Map<String, Double> hopSeconds = new TreeMap<>();

  final Map<String, Double> hopCounts = new TreeMap<>();

  /** The CPU time that one process has reported in its metrics. */
  double reportedCpuSeconds;

  /** Reads a node's metrics in the Prometheus text format, summing over labels. */
  static Sample parseMetrics(String text, boolean isWorker) {
    var sample = new Sample();
    Series.parseLines(text)
        .forEach(series -> sample.addMetric(series, isWorker ? "worker" : "store"));
    return sample;
  }

  public double getValue(Quantity quantity) {
    return values.getOrDefault(quantity, 0.0);
  }

  void addValue(Quantity quantity, double value) {
    values.merge(quantity, value, Double::sum);
  }

  void addSample(Sample other, boolean includesGauges) {
    other.values.forEach(
        (quantity, value) -> {
          if (includesGauges || !quantity.isGauge) {
            addValue(quantity, value);
          }
        });
    addTotals(latenessBuckets, other.latenessBuckets);
    addTotals(frameCounts, other.frameCounts);
    addTotals(hopSeconds, other.hopSeconds);
    addTotals(hopCounts, other.hopCounts);
  }

  private static <K> void addTotals(Map<K, Double> totals, Map<K, Double> addends) {
    addends.forEach((key, value) -> totals.merge(key, value, Double::sum));
  }

  private void addMetric(Series series, String role) {
    double value = series.value();
    switch (series.name()) {
      case "process_cpu_seconds_total" -> reportedCpuSeconds = value;
      case "leasehold_tick_lateness_seconds_bucket" ->
          latenessBuckets.merge(series.getUpperBound(), value, Double::sum);
      case "leasehold_shard_frames_received_total" ->
          frameCounts.merge(role + " received", value, Double::sum);
      case "leasehold_shard_frames_sent_total" ->
          frameCounts.merge(role + " sent", value, Double::sum);
      case "leasehold_hop_seconds_sum" ->
          hopSeconds.merge(role + " " + series.getLabel("stage"), value, Double::sum);
      case "leasehold_hop_seconds_count" ->
          hopCounts.merge(role + " " + series.getLabel("stage"), value, Double::sum);
      default -> {
        for (Quantity quantity : Quantity.values()) {
          if (series.name().equals(quantity.metricName)) {
            addValue(quantity, value);
          }
        }
      }
    }
  }
}
