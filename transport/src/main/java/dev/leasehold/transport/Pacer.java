package dev.leasehold.transport;

/** A token bucket that allows a burst of batches at once, and then one per interval. */
public final class Pacer {
  private final int burstCount;
  private final long intervalNanos;
  private long nextNanos;

  /** Creates a full bucket. */
  public Pacer(long intervalNanos, int burstCount, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.burstCount = burstCount;
    nextNanos = nowNanos - burstCount * intervalNanos;
  }

  /** Returns the time until the next batch is allowed, which is not positive if it is now. */
  public long getDelayNanos(long nowNanos) {
    return nextNanos - nowNanos;
  }

  public void countBatch(long nowNanos) {
    nextNanos =
        nowNanos + Math.max(getDelayNanos(nowNanos), -burstCount * intervalNanos) + intervalNanos;
  }
}
