package dev.leasehold.protocol;

/**
 * A budget that refills at a constant rate. It starts full, and may go into debt. Its only state is
 * the time at which it is full again, so it needs no timer. Not thread-safe.
 */
public final class TokenBucket {
  private final long capacity;
  private final long nanosPerToken;
  private long fullAtNanos;

  public TokenBucket(long capacity, long nanosPerToken, long nowNanos) {
    this.capacity = capacity;
    this.nanosPerToken = nanosPerToken;
    fullAtNanos = nowNanos;
  }

  public void consumeTokens(long tokenCount, long nowNanos) {
    fullAtNanos = nowNanos + getRefillNanos(nowNanos) + tokenCount * nanosPerToken;
  }

  public void refundTokens(long tokenCount, long nowNanos) {
    fullAtNanos = nowNanos + Math.max(0, getRefillNanos(nowNanos) - tokenCount * nanosPerToken);
  }

  /** Returns the time until the bucket has a token; 0 if it has one now. */
  public long getWaitNanos(long nowNanos) {
    return Math.max(0, getRefillNanos(nowNanos) - (capacity - 1) * nanosPerToken);
  }

  /** Returns the time until the bucket is full. */
  public long getRefillNanos(long nowNanos) {
    return Math.max(0, fullAtNanos - nowNanos);
  }
}
