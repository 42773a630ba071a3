package dev.leasehold.worker.executor;

/**
 * Tells a burst, which may queue, from overload. A queue is overloaded once a call has waited for
 * the maximum delay, or calls have waited for a second throughout such a period. The second rule
 * keeps a backlog just below the maximum from lasting for minutes under a load near the capacity.
 */
final class OverloadDetector {
  private static final long STANDING_DELAY_NANOS = 1_000_000_000L;
  private static final long OVERLOAD_DURATION_NANOS = 2_000_000_000L;

  private final long maxDelayNanos;
  private long overloadedUntilNanos;
  private long standingSinceNanos;
  private long lastDelayedNanos;

  OverloadDetector(long maxDelayNanos, long nowNanos) {
    this.maxDelayNanos = maxDelayNanos;
    overloadedUntilNanos = nowNanos;
    standingSinceNanos = nowNanos;
    lastDelayedNanos = nowNanos;
  }

  boolean isOverloaded(long nowNanos) {
    return nowNanos - overloadedUntilNanos < 0;
  }

  /**
   * Records a call that has waited long enough to be rejected under overload, which it then
   * prolongs.
   */
  void recordDelay(long delayNanos, long nowNanos) {
    boolean isStanding = false;
    if (delayNanos > STANDING_DELAY_NANOS) {
      if (nowNanos - lastDelayedNanos > STANDING_DELAY_NANOS) {
        standingSinceNanos = nowNanos;
      }
      lastDelayedNanos = nowNanos;
      isStanding = nowNanos - standingSinceNanos > maxDelayNanos;
    }
    if (isStanding || delayNanos > maxDelayNanos || isOverloaded(nowNanos)) {
      overloadedUntilNanos = nowNanos + OVERLOAD_DURATION_NANOS;
    }
  }
}
