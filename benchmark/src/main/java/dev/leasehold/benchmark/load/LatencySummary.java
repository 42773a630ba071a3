package dev.leasehold.benchmark.load;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Percentiles of a latency distribution. All are 0 if {@code count} is. */
public record LatencySummary(
    long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {

  /** Collects latencies with a precision of 1%. Thread-safe. */
  public static final class Recorder {
    private static final long MAX_MICROS = TimeUnit.HOURS.toMicros(1);

    private final Histogram histogram = new AtomicHistogram(MAX_MICROS, 2);

    public void recordNanos(long latencyNanos) {
      histogram.recordValue(Math.clamp(latencyNanos / 1000, 0, MAX_MICROS));
    }

    public LatencySummary summarize() {
      return new LatencySummary(
          histogram.getTotalCount(), getMillis(50), getMillis(99), getMillis(99.9), getMillis(100));
    }

    void addAll(Recorder other) {
      histogram.add(other.histogram);
    }

    private double getMillis(double percentile) {
      return histogram.getValueAtPercentile(percentile) / 1000.0;
    }
  }

  /** Returns "p50/p99/p99.9/max" in milliseconds. */
  public String formatPercentiles() {
    return Stream.of(p50Millis, p99Millis, p999Millis, maxMillis)
        .map(millis -> String.format(Locale.ROOT, millis < 100 ? "%.1f" : "%.0f", millis))
        .collect(Collectors.joining("/"));
  }
}
