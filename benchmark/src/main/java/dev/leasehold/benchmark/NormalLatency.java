package dev.leasehold.benchmark;

import dev.leasehold.benchmark.load.LatencySummary;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds when latency was normal again, from the p99 of each {@link #INTERVAL}. */
public final class NormalLatency {
  public static final Duration INTERVAL = Duration.ofMillis(500);

  private static final double NORMAL_LATENCY_FACTOR = 2;

  /**
   * Keeps a steady-state phase that was itself overloaded from making any latency count as normal.
   */
  private static final double MAX_NORMAL_MILLIS = 1000;

  private NormalLatency() {}

  /**
   * Returns the highest p99 that counts as normal: twice that of the worst steady-state interval.
   */
  public static double computeNormalMillis(List<LatencySummary> steadyStateIntervals) {
    double steadyStateMillis =
        steadyStateIntervals.stream().mapToDouble(LatencySummary::p99Millis).max().orElse(0);
    return Math.min(MAX_NORMAL_MILLIS, NORMAL_LATENCY_FACTOR * steadyStateMillis);
  }

  /** Returns the time after which all intervals were normal, or null if the last one was not. */
  public static @Nullable Double findSecondsToNormal(
      List<LatencySummary> intervals, double normalMillis) {
    int count = intervals.size();
    while (count > 0 && intervals.get(count - 1).p99Millis() <= normalMillis) {
      count--;
    }
    return count == intervals.size() ? null : Double.valueOf(count * INTERVAL.toMillis() / 1000.0);
  }
}
