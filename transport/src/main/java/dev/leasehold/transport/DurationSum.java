package dev.leasehold.transport;

import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A count and sum of durations. One thread adds; a meter may read them without synchronization. */
public final class DurationSum {
  private long count;
  private long totalNanos;
  private @Nullable Timer histogram;

  /** Makes {@link #add} also record in {@code newHistogram}. */
  public void copyTo(Timer newHistogram) {
    histogram = newHistogram;
  }

  public void add(long durationNanos) {
    if (histogram != null) {
      histogram.record(durationNanos, TimeUnit.NANOSECONDS);
    }
    count++;
    totalNanos += durationNanos;
  }

  public long getCount() {
    return count;
  }

  public long getTotalNanos() {
    return totalNanos;
  }
}
