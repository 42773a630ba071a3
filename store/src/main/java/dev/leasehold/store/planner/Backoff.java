package dev.leasehold.store.planner;

/** A waiting period that doubles each time it begins soon after the previous one. */
public final class Backoff {
  private static final long MAX_DURATION_NANOS = 600_000_000_000L;

  private final long minDurationNanos;
  private long durationNanos;
  private long endNanos;

  public Backoff(long minDurationNanos) {
    this.minDurationNanos = minDurationNanos;
  }

  /** Begins a period, or extends the running one by its present length. */
  public void beginPeriod(long nowNanos) {
    if (isForgotten(nowNanos)) {
      durationNanos = minDurationNanos;
    } else if (!isWaiting(nowNanos)) {
      durationNanos = Math.min(2 * durationNanos, MAX_DURATION_NANOS);
    }
    endNanos = nowNanos + durationNanos;
  }

  public boolean isWaiting(long nowNanos) {
    return durationNanos > 0 && nowNanos - endNanos < 0;
  }

  /** Returns whether the next period will have the least length. */
  public boolean isForgotten(long nowNanos) {
    return durationNanos == 0 || nowNanos - endNanos >= MAX_DURATION_NANOS;
  }
}
