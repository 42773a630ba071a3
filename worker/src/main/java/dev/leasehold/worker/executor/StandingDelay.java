package dev.leasehold.worker.executor;

import java.util.Arrays;

/**
 * The part of the clients' queueing delay that persists: the least mean of the last three
 * intervals. A pause of the thread makes many inputs late, but they are gone in the next interval.
 */
final class StandingDelay {
  static final long INTERVAL_NANOS = 50_000_000;

  private final long[] meansNanos = new long[3];
  private int oldestIndex;
  private long intervalStartNanos;
  private long sumNanos;
  private int count;
  private long standingNanos;

  StandingDelay(long nowNanos) {
    intervalStartNanos = nowNanos;
  }

  /** Adds the delay of an input that is about to run, and returns the standing delay. */
  long addDelay(long delayNanos, long nowNanos) {
    // The inputs that end a pause begin an interval.
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      meansNanos[oldestIndex] = sumNanos / Math.max(1, count);
      oldestIndex = (oldestIndex + 1) % meansNanos.length;
      standingNanos = Arrays.stream(meansNanos).min().orElseThrow();
      intervalStartNanos = nowNanos;
      sumNanos = 0;
      count = 0;
    }
    sumNanos += delayNanos;
    count++;
    return standingNanos;
  }
}
