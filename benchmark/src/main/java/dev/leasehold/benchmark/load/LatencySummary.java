package dev.leasehold.benchmark.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Percentiles of a latency distribution. All are 0 if {@code count} is. */
public record LatencySummary(
    long count, double p50Millis, double p99Millis, double p999Millis, double maxMillis) {

  /** Collects latencies with a precision of 1%. Thread-safe. */
  public static final class Recorder {
    private static final long MAX_MICROS = TimeUnit.HOURS.toMicros(1);

    private final Histogram histogram = new Histogram(/* numberOfSignificantValueDigits= */ 2);

    public synchronized void recordNanos(long latencyNanos) {
      histogram.recordValue(Math.clamp(latencyNanos / 1000, 0, MAX_MICROS));
    }

    public synchronized LatencySummary summarize() {
      return new LatencySummary(
          histogram.getTotalCount(), getMillis(50), getMillis(99), getMillis(99.9), getMillis(100));
    }

    /** {@code total} must not be shared with another thread. */
    synchronized void addTo(Recorder total) {
      total.histogram.add(histogram);
    }

    /** Removes all latencies, and returns them in the form that {@link #addEncoded} takes. */
    synchronized byte[] drainEncoded() {
      if (histogram.getTotalCount() == 0) {
        return new byte[0];
      }
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoByteBuffer(buffer);
      histogram.reset();
      return Arrays.copyOf(buffer.array(), length);
    }

    synchronized void addEncoded(byte[] encoded) {
      if (encoded.length > 0) {
        histogram.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0));
      }
    }

    /** Drains each of {@code recorders}, and leaves out the empty ones. */
    static <K> Map<K, byte[]> drainAll(Map<K, Recorder> recorders) {
      Map<K, byte[]> encodedByKey = new HashMap<>();
      recorders.forEach((key, recorder) -> encodedByKey.put(key, recorder.drainEncoded()));
      encodedByKey.values().removeIf(encoded -> encoded.length == 0);
      return encodedByKey;
    }

    static <K> void addAll(Map<K, Recorder> recorders, Map<K, byte[]> encodedByKey) {
      encodedByKey.forEach(
          (key, encoded) ->
              recorders.computeIfAbsent(key, _ -> new Recorder()).addEncoded(encoded));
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
