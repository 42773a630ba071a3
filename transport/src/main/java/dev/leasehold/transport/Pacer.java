package dev.leasehold.transport;

/**
 * A token bucket that allows a burst of batches at once, and then one per interval. It stops
 * delaying them when waiting does not make them larger.
 */
public final class Pacer {
  /** If a wait collects no more items than this, their senders are waiting for each reply. */
  private static final double MAX_SEQUENTIAL_ITEM_COUNT = 2;

  private static final double AVERAGE_WEIGHT = 0.1;

  private final int burstCount;
  private final long intervalNanos;
  private long nextNanos;
  private double meanItemCount;

  /** Creates a full bucket. */
  public Pacer(long intervalNanos, int burstCount, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.burstCount = burstCount;
    refillBucket(nowNanos);
  }

  /** Returns the time until the next batch is allowed, which is not positive if it is now. */
  public long getDelayNanos(long nowNanos) {
    return nextNanos - nowNanos;
  }

  public void countBatch(long nowNanos) {
    nextNanos =
        nowNanos + Math.max(getDelayNanos(nowNanos), -burstCount * intervalNanos) + intervalNanos;
  }

  /** Records that {@code itemCount} items were pending at the end of a delay. */
  public void recordWait(int itemCount, long nowNanos) {
    // The cap lets the average fall within a few waits after a busy period.
    meanItemCount +=
        (Math.min(itemCount, 2 * MAX_SEQUENTIAL_ITEM_COUNT) - meanItemCount) * AVERAGE_WEIGHT;
    if (meanItemCount <= MAX_SEQUENTIAL_ITEM_COUNT) {
      refillBucket(nowNanos);
    }
  }

  private void refillBucket(long nowNanos) {
    nextNanos = nowNanos - burstCount * intervalNanos;
  }
}
