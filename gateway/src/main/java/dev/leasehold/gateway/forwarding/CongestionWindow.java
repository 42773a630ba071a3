package dev.leasehold.gateway.forwarding;

import dev.leasehold.gateway.forwarding.DelaySampler.Sample;

/**
 * How many calls of overloaded functions may be unanswered, during one period of overload. By
 * Little's law, each limit is the reply rate times the delay that it permits.
 *
 * <p>The window shrinks only while a leader or executor reports a queue, so it cannot leave them
 * idle. A latency that has another cause, such as slow commits along a chain, is not shortened by
 * refusals: without a recent report, only {@link #UNREPORTED_DELAY_SECONDS} of calls are a limit.
 * See journal/decisions/execution/flow-control.md.
 */
final class CongestionWindow {
  /** Selects the part of the window that a call may use. */
  enum Arrival {
    NEW,
    /** From one of the {@link SequentialCallers}. */
    SEQUENTIAL,
    /**
     * Of one of the {@link RefusedCalls}. It gets only the capacity that new calls leave. Otherwise
     * retries would displace new calls, whose retries would prolong the overload.
     */
    RETRY
  }

  private static final long TARGET_DELAY_NANOS = 200_000_000;

  private static final double SEQUENTIAL_DELAY_SECONDS = 1.5;
  private static final double RETRY_DELAY_SECONDS = 0.1;

  /** Half of a call's default timeout. */
  private static final double UNREPORTED_DELAY_SECONDS = 5;

  /** A window that has just emptied the queue stays in force for this long. */
  private static final long REPORT_MEMORY_NANOS = 2_000_000_000;

  private static final int MIN_SIZE = 16;
  private static final double ANSWER_WEIGHT = 0.05;
  private static final double GROWTH_FACTOR = 1.1;
  private static final double REDUCTION_FACTOR = 0.9;

  /** Keeps most of the {@link #repliesPerSecond} through the few seconds of a fault. */
  private static final double RATE_DECAY_FACTOR = 0.99;

  private final DelaySampler sampler = new DelaySampler(/* percentile= */ 25);
  private double size = MIN_SIZE;
  private double repliesPerSecond;

  /** The mean usual latency of the recent answers' functions. */
  private double usualSeconds;

  private boolean hasRefusedInInterval;
  private boolean wasReportedInInterval;
  private long reportExpiryNanos;

  CongestionWindow(long nowNanos) {
    reportExpiryNanos = nowNanos;
  }

  int getSize(Arrival arrival, long nowNanos) {
    if (nowNanos - reportExpiryNanos >= 0) {
      return (int) Math.max(size, (usualSeconds + UNREPORTED_DELAY_SECONDS) * repliesPerSecond);
    }
    return (int)
        switch (arrival) {
          case NEW -> size;
          case SEQUENTIAL -> Math.max(size, SEQUENTIAL_DELAY_SECONDS * repliesPerSecond);
          case RETRY ->
              Math.clamp(
                  (usualSeconds + RETRY_DELAY_SECONDS) * repliesPerSecond, MIN_SIZE / 2.0, size);
        };
  }

  /** Adds the share of a function that has become overloaded. */
  void addFunction(FunctionLoad load) {
    size += load.countBurstCalls();
    repliesPerSecond += load.getRepliesPerSecond();
  }

  void recordRefusal() {
    hasRefusedInInterval = true;
  }

  /**
   * Records that calls of a limited function wait in a queue, or that the shard has refused one.
   */
  void recordQueue(long nowNanos) {
    wasReportedInInterval = true;
    reportExpiryNanos = nowNanos + REPORT_MEMORY_NANOS;
  }

  void recordAnswer(FunctionLoad load, long latencyNanos, boolean isRefusal, long nowNanos) {
    usualSeconds += (load.getUsualLatencyNanos() / 1e9 - usualSeconds) * ANSWER_WEIGHT;
    Sample sample =
        sampler.addAnswer(latencyNanos - load.getUsualLatencyNanos(), isRefusal, nowNanos);
    if (sample == null) {
      return;
    }
    // A queue that only a few of the calls pass through is no reason to refuse the others.
    boolean isLate = sample.delayNanos() > TARGET_DELAY_NANOS;
    boolean isShardRefusing = sample.refusalCount() > sample.replyCount() / 10;
    if (isShardRefusing || (hasRefusedInInterval && isLate && wasReportedInInterval)) {
      size *= REDUCTION_FACTOR;
    } else if (hasRefusedInInterval && (!isLate || nowNanos - reportExpiryNanos < 0)) {
      size *= GROWTH_FACTOR;
    }
    double rate = sample.countRepliesIn(1_000_000_000);
    repliesPerSecond =
        Math.clamp(
            isShardRefusing ? 0 : rate,
            repliesPerSecond * (isShardRefusing ? REDUCTION_FACTOR : RATE_DECAY_FACTOR),
            repliesPerSecond * GROWTH_FACTOR + 1);
    // Replies that arrive in a bunch show no capacity.
    double minSize = Math.min(rate, repliesPerSecond) * (usualSeconds + TARGET_DELAY_NANOS / 1e9);
    size = Math.max(size, Math.max(MIN_SIZE, minSize));
    hasRefusedInInterval = false;
    wasReportedInInterval = false;
  }
}
