package dev.leasehold.worker.lease;

import dev.leasehold.object.schedule.Schedule;

/**
 * The wall clock of a worker, checked against the clocks of the store's majority. Timers and
 * planned ticks outlive their worker, so one wrong clock must not enter them.
 *
 * <p>The lease loop adds samples, and any thread may read.
 */
public final class ClusterClock {
  /** The local clock is used while it is this close to the store's, because it is smoother. */
  public static final long TOLERANCE_MILLIS = Schedule.CLOCK_TOLERANCE_MILLIS;

  private static final long WINDOW_NANOS = 4_000_000_000L;
  private static final long UNKNOWN = Long.MIN_VALUE;

  /**
   * Store time minus monotonic time. A sample may be stale but is never early, so this is the
   * maximum over the current and the previous window.
   */
  private volatile long offsetMillis = UNKNOWN;

  private long windowOffsetMillis = UNKNOWN;
  private long previousWindowOffsetMillis = UNKNOWN;
  private long windowStartNanos;

  /**
   * Returns {@code localTimeMillis}, or the store's time at {@code nowNanos} if the two disagree.
   */
  public long correctTime(long localTimeMillis, long nowNanos) {
    long offset = offsetMillis;
    if (offset == UNKNOWN) {
      return localTimeMillis;
    }
    long storeTimeMillis = nowNanos / 1_000_000 + offset;
    return Math.abs(localTimeMillis - storeTimeMillis) <= TOLERANCE_MILLIS
        ? localTimeMillis
        : storeTimeMillis;
  }

  /** A time within {@code uncertaintyMillis} after {@code storeTimeMillis} is not corrected. */
  void addSample(
      long storeTimeMillis, long uncertaintyMillis, long localTimeMillis, long nowNanos) {
    if (storeTimeMillis == 0) {
      return;
    }
    long sampleMillis =
        Math.clamp(
            correctTime(localTimeMillis, nowNanos),
            storeTimeMillis,
            storeTimeMillis + uncertaintyMillis);
    if (windowOffsetMillis == UNKNOWN || nowNanos - windowStartNanos > WINDOW_NANOS) {
      previousWindowOffsetMillis = windowOffsetMillis;
      windowOffsetMillis = UNKNOWN;
      windowStartNanos = nowNanos;
    }
    windowOffsetMillis = Math.max(windowOffsetMillis, sampleMillis - nowNanos / 1_000_000);
    offsetMillis = Math.max(windowOffsetMillis, previousWindowOffsetMillis);
  }
}
