package dev.leasehold.gateway.forwarding;

import dev.leasehold.gateway.forwarding.DelaySampler.Sample;

/**
 * How many calls of overloaded functions may be unanswered, during one period of overload.
 *
 * <p>By Little's law, the reply rate times a delay is the window that gives that delay. The window
 * is never smaller than that product for the target delay, so throughput stays at capacity. It
 * grows beyond it while calls are refused although the delay is below the target, as when some
 * calls occupy it for reasons of their own.
 *
 * <p>A sole call, whose caller has no other one unanswered, gets a larger window. Such callers slow
 * down with the delay by themselves, and refusing them only turns a short wait into retries. See
 * journal/decisions/gateway/gateway-admission.md.
 */
final class CongestionWindow {
  static final long TARGET_DELAY_NANOS = 200_000_000;

  /** A burst that adds less delay than this, and then ends, has no refusal. */
  private static final long INITIAL_DELAY_NANOS = 2_000_000_000;

  private static final long SOLE_CALL_DELAY_NANOS = 1_500_000_000;

  /** Keeps most of the window through the few seconds in which a fault lowers the reply rate. */
  private static final double SOLE_CALL_REDUCTION_FACTOR = 0.99;

  private static final int MIN_SIZE = 16;
  private static final double GROWTH_FACTOR = 1.1;
  private static final double REDUCTION_FACTOR = 0.9;
  private static final double PLATEAU_TOLERANCE = 0.1;
  private static final long MIN_PLATEAU_NANOS = 1_000_000_000;

  /** A call is sent at the end of one loop iteration, and its answer is read two or three later. */
  private static final int LOOP_ITERATIONS_PER_CALL = 3;

  private final DelaySampler sampler = new DelaySampler(/* percentile= */ 25);
  private double size = MIN_SIZE;
  private double soleCallSize;
  private boolean hasRefusedInInterval;
  private boolean wasExceededInInterval;

  /** The delay that a smaller window does not reduce, such as that of a handler that sleeps. */
  private long baseDelayNanos;

  /** The delay at the start of the current run of reductions without effect, or 0. */
  private long plateauDelayNanos;

  private long plateauStartNanos;

  int getSize() {
    return (int) size;
  }

  /** Returns whether a sole call may join {@code callCount} calls, which fill the window. */
  boolean admitSoleCall(int callCount) {
    boolean isAdmitted = callCount < soleCallSize;
    wasExceededInInterval |= isAdmitted;
    return isAdmitted;
  }

  /** Adds the share of a function whose latest interval was {@code sample}. */
  void addFunction(Sample sample, double meanRepliesPerSecond) {
    size += sample.countRepliesIn(INITIAL_DELAY_NANOS);
    soleCallSize += meanRepliesPerSecond * INITIAL_DELAY_NANOS / 1e9;
  }

  void recordRefusal() {
    hasRefusedInInterval = true;
  }

  /** {@code loopDelayNanos} is the lateness of the gateway's own loop, which no window reduces. */
  void recordAnswer(long latencyNanos, boolean isRefusal, long loopDelayNanos, long nowNanos) {
    Sample sample = sampler.addAnswer(latencyNanos, isRefusal, nowNanos);
    if (sample == null) {
      return;
    }
    // While sole calls exceed the window, the delay says nothing about the effect of its size.
    if ((size <= MIN_SIZE && !wasExceededInInterval) || sample.delayNanos() < baseDelayNanos) {
      baseDelayNanos = sample.delayNanos();
    }
    long targetNanos =
        TARGET_DELAY_NANOS + baseDelayNanos * 5 / 4 + LOOP_ITERATIONS_PER_CALL * loopDelayNanos;
    boolean isLate = sample.delayNanos() > targetNanos;
    boolean isShardRefusing = sample.refusalCount() > sample.replyCount() / 10;
    if (hasRefusedInInterval || isShardRefusing) {
      size *= isLate || isShardRefusing ? REDUCTION_FACTOR : GROWTH_FACTOR;
    }
    if (hasRefusedInInterval && isLate && !isShardRefusing && !wasExceededInInterval) {
      detectPlateau(sample.delayNanos(), nowNanos);
    } else {
      plateauDelayNanos = 0;
    }
    size = Math.max(size, Math.max(MIN_SIZE, sample.countRepliesIn(targetNanos)));
    soleCallSize =
        Math.max(
            size,
            Math.clamp(
                isShardRefusing ? 0 : sample.countRepliesIn(SOLE_CALL_DELAY_NANOS),
                soleCallSize * (isShardRefusing ? REDUCTION_FACTOR : SOLE_CALL_REDUCTION_FACTOR),
                soleCallSize * GROWTH_FACTOR));
    hasRefusedInInterval = false;
    wasExceededInInterval = false;
  }

  /** A delay that stays constant through a round trip and a second of reductions is no queue. */
  private void detectPlateau(long delayNanos, long nowNanos) {
    if (Math.abs(delayNanos - plateauDelayNanos) > PLATEAU_TOLERANCE * plateauDelayNanos) {
      plateauDelayNanos = delayNanos;
      plateauStartNanos = nowNanos;
    } else if (nowNanos - plateauStartNanos >= delayNanos + MIN_PLATEAU_NANOS) {
      baseDelayNanos = delayNanos;
    }
  }
}
