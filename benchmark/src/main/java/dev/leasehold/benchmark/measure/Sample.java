package dev.leasehold.benchmark.measure;

import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Readings of one process, or their sum over the cluster, at one time. */
public final class Sample {
  private static final String LATENESS_BUCKET_METRIC = "leasehold_tick_lateness_seconds_bucket";
  private static final String LAST_RECOVERY_METRIC = "leasehold_recovery_last_millis";

  final long timeNanos = System.nanoTime();
  final Map<Quantity, Double> values = new EnumMap<>(Quantity.class);

  /** Cumulative tick counts by upper bound of lateness, in seconds. */
  final NavigableMap<Double, Double> latenessBuckets = new TreeMap<>();

  private long lastRecoveryMillis;

  /** Reads a worker's metrics in the Prometheus text format, summing over labels. */
  static Sample parseMetrics(String text) {
    var sample = new Sample();
    text.lines().filter(line -> line.startsWith("leasehold_")).forEach(sample::addMetric);
    return sample;
  }

  public double getValue(Quantity quantity) {
    return values.getOrDefault(quantity, 0.0);
  }

  /** Returns the wall-clock time at which a ticking object last became ready to run. */
  public long getLastRecoveryMillis() {
    return lastRecoveryMillis;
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
    other.latenessBuckets.forEach(
        (bound, count) -> latenessBuckets.merge(bound, count, Double::sum));
    lastRecoveryMillis = Math.max(lastRecoveryMillis, other.lastRecoveryMillis);
  }

  private void addMetric(String line) {
    String name = line.substring(0, line.contains("{") ? line.indexOf('{') : line.indexOf(' '));
    String value = line.substring(line.lastIndexOf(' ') + 1);
    if (name.equals(LATENESS_BUCKET_METRIC)) {
      int start = line.lastIndexOf("le=\"") + "le=\"".length();
      String bound = line.substring(start, line.indexOf('"', start)).replace("+Inf", "Infinity");
      latenessBuckets.merge(Double.valueOf(bound), Double.valueOf(value), Double::sum);
    } else if (name.equals(LAST_RECOVERY_METRIC)) {
      lastRecoveryMillis = Math.max(lastRecoveryMillis, (long) Double.parseDouble(value));
    }
    for (Quantity quantity : Quantity.values()) {
      if (name.equals(quantity.metricName)) {
        addValue(quantity, Double.parseDouble(value));
      }
    }
  }
}
