package dev.leasehold.worker.executor;

import dev.leasehold.transport.Pacer;

/**
 * Limits one object's rounds of view updates, with a token bucket for their cost and one for their
 * number. A quiet object therefore publishes each change at once, and a busy one merges versions.
 */
final class ViewPacer {
  /** The inverse of the share of time that the rounds may cost. */
  private static final int ELAPSED_TO_COST_RATIO = 20;

  /** The same for the executor's time, while no other turn competes for it. */
  private static final int IDLE_ELAPSED_TO_COST_RATIO = 2;

  /** Absorbs a few slow rounds, such as those with a garbage collection or with cold code. */
  private static final long COST_BURST_NANOS = 1_000_000_000;

  /** A round is not followed by a longer pause than this, or than its own cost. */
  private static final long MAX_PAUSE_NANOS = 250_000_000;

  /** The mean time between two rounds that send anything. */
  private static final long MIN_INTERVAL_NANOS = 5_000_000;

  private static final int BURST_ROUND_COUNT = 10;

  /** A time, and the number of turns that the executor had begun by then. */
  record Mark(long timeNanos, long turnCount) {}

  private final Pacer sendingRounds;

  /** The time until which the cost so far has been paid for. */
  private long paidUntilNanos;

  /** The executor's count of turns at the end of the latest round. */
  private long turnCountAfterRound;

  ViewPacer(long nowNanos) {
    sendingRounds = new Pacer(MIN_INTERVAL_NANOS, BURST_ROUND_COUNT, nowNanos);
    paidUntilNanos = nowNanos - COST_BURST_NANOS;
  }

  /** Returns the time until the next round is allowed, or 0. */
  long getDelayNanos(long nowNanos) {
    return Math.max(0, Math.max(paidUntilNanos - nowNanos, sendingRounds.getDelayNanos(nowNanos)));
  }

  /**
   * Charges a round. The executor's time counts once for each turn since the previous round, within
   * the two ratios, because a round delays about as many.
   *
   * @param gatewayNanos the estimated time that the busiest gateway thread needs for its updates
   * @param isComplete false if watches are left for the next round; such a backlog gets no idle
   *     time
   */
  void chargeRound(Mark start, Mark end, long gatewayNanos, boolean isComplete) {
    long startNanos = start.timeNanos();
    long executorNanos = end.timeNanos() - startNanos;
    long costNanos = executorNanos + gatewayNanos;
    int executorRatio =
        !isComplete
            ? ELAPSED_TO_COST_RATIO
            : Math.clamp(
                start.turnCount() - turnCountAfterRound,
                IDLE_ELAPSED_TO_COST_RATIO,
                ELAPSED_TO_COST_RATIO);
    turnCountAfterRound = end.turnCount();
    paidUntilNanos +=
        Math.max(0, startNanos - COST_BURST_NANOS - paidUntilNanos)
            + Math.min(
                executorRatio * executorNanos + ELAPSED_TO_COST_RATIO * gatewayNanos,
                costNanos + Math.max(costNanos, MAX_PAUSE_NANOS));
    if (gatewayNanos > 0) {
      sendingRounds.countBatch(startNanos);
    }
  }
}
