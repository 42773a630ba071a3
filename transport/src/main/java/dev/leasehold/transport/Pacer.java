package dev.leasehold.transport;

/** A token bucket that allows a burst of events at once, and then one per interval. */
public final class Pacer {
  private final int burstCount;
  private long intervalNanos;
  private long nextNanos;

  /** Creates a full bucket. */
  public Pacer(long intervalNanos, int burstCount, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.burstCount = burstCount;
    refillBucket(nowNanos);
  }

  public void setIntervalNanos(long intervalNanos) {
    this.intervalNanos = intervalNanos;
  }

  public void refillBucket(long nowNanos) {
    nextNanos = nowNanos - burstCount * intervalNanos;
  }

  /** Returns the time until the next event is allowed, which is not positive if it is now. */
  public long getDelayNanos(long nowNanos) {
    return nextNanos - nowNanos;
  }

  public void countEvent(long nowNanos) {
    nextNanos =
        nowNanos + Math.max(getDelayNanos(nowNanos), -burstCount * intervalNanos) + intervalNanos;
  }
}
