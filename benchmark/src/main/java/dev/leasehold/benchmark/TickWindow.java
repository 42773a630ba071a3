package dev.leasehold.benchmark;

import dev.leasehold.benchmark.access.ClusterApi;
import java.time.Duration;

/** The interval between resuming and pausing ticks, and the tick counts that it permits. */
final class TickWindow {
  static final Duration TICK_INTERVAL = Duration.ofSeconds(2);

  private final ClusterApi api;
  private final long earliestStartNanos = System.nanoTime();
  private final long startTimeMillis = System.currentTimeMillis();
  private long latestStartNanos;
  private long earliestEndNanos;
  private long latestEndNanos;

  /** Resumes ticks. */
  TickWindow(ClusterApi api) {
    this.api = api;
    api.setTicksPaused(false);
  }

  void markAllTicking() {
    latestStartNanos = System.nanoTime();
  }

  void pauseTicks() {
    earliestEndNanos = System.nanoTime();
    api.setTicksPaused(true);
    latestEndNanos = System.nanoTime();
  }

  /**
   * Returns how much more the wall clock, which ticks follow, has advanced than the monotonic one.
   */
  Duration measureClockShift() {
    return Duration.ofMillis(System.currentTimeMillis() - startTimeMillis)
        .minusNanos(System.nanoTime() - earliestStartNanos);
  }

  long countElapsedIntervals() {
    return Math.ceilDiv(System.nanoTime() - earliestStartNanos, TICK_INTERVAL.toNanos());
  }

  /** Allows for one tick that was due, but had not run, at the pause. */
  long getMinTickCount() {
    return (earliestEndNanos - latestStartNanos) / TICK_INTERVAL.toNanos() - 1;
  }

  /** Allows for one tick while the pause reaches the workers. */
  long getMaxTickCount() {
    return Math.ceilDiv(latestEndNanos - earliestStartNanos, TICK_INTERVAL.toNanos()) + 1;
  }
}
