package dev.leasehold.worker.executor;

import dev.leasehold.transport.Pacer;

/**
 * Limits one object's rounds of view updates, with a token bucket for their cost and one for their
 * number. A quiet object therefore publishes each change at once, and a busy one merges versions.
 */
final class ViewPacer {
  /** The inverse of the share of time that the rounds may cost. */
  private static final int ELAPSED_TO_COST_RATIO = 20;

  /** Absorbs a few slow rounds, such as those with a garbage collection or with cold code. */
  private static final long COST_BURST_NANOS = 1_000_000_000;

  /** A round is not followed by a longer pause than this, or than its own cost. */
  private static final long MAX_PAUSE_NANOS = 250_000_000;

  /** The mean time between two rounds that send anything. */
  private static final long MIN_INTERVAL_NANOS = 5_000_000;

  private static final int BURST_ROUND_COUNT = 10;

  private final Pacer sendingRounds;

  /** The time until which the cost so far has been paid for. */
  private long paidUntilNanos;

  ViewPacer(long nowNanos) {
    sendingRounds = new Pacer(MIN_INTERVAL_NANOS, BURST_ROUND_COUNT, nowNanos);
    paidUntilNanos = nowNanos - COST_BURST_NANOS;
  }

  /** Returns the time until the next round is allowed, or 0. */
  long getDelayNanos(long nowNanos) {
    return Math.max(0, Math.max(paidUntilNanos - nowNanos, sendingRounds.getDelayNanos(nowNanos)));
  }

  /**
   * Charges a round.
   *
   * @param gatewayNanos the estimated time that the busiest gateway thread needs for its updates
   */
  void chargeRound(long startNanos, long endNanos, long gatewayNanos) {
    long costNanos = endNanos - startNanos + gatewayNanos;
    paidUntilNanos +=
        Math.max(0, startNanos - COST_BURST_NANOS - paidUntilNanos)
            + Math.min(
                ELAPSED_TO_COST_RATIO * costNanos,
                costNanos + Math.max(costNanos, MAX_PAUSE_NANOS));
    if (gatewayNanos > 0) {
      sendingRounds.countBatch(startNanos);
    }
  }
}
