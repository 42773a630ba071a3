package dev.leasehold.gateway.forwarding;

import dev.leasehold.gateway.forwarding.DelaySampler.Sample;
import dev.leasehold.protocol.shard.ChainRoot;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;

/**
 * The unanswered calls of one script function on one shard, and whether their queue keeps growing.
 *
 * <p>It does if calls arrive faster than replies, in consecutive intervals in which even the fast
 * calls are slower than usual. After an election or a failover the replies are faster; and a single
 * burst, or clients that wait for each reply, have no excess of arrivals.
 */
final class FunctionLoad {
  private static final double AVERAGE_WEIGHT = 0.05;
  private static final long MIN_DELAY_NANOS = 100_000_000;
  private static final int MIN_RUN_INTERVALS = 2;
  private static final int MIN_RUN_EXCESS_CALLS = 32;
  private static final double MIN_ARRIVALS_PER_REPLY = 1.1;
  private static final double MIN_SURGE_ARRIVALS_PER_REPLY = 2;

  /** A burst that adds less delay than this, and then ends, has no refusal. */
  private static final double BURST_SECONDS = 2;

  /** The names under which executors report a queue of this function. */
  final List<ChainRoot> typeRoots;

  private final Object2IntOpenHashMap<String> callCountsByObject = new Object2IntOpenHashMap<>();
  private final DelaySampler sampler = new DelaySampler(/* percentile= */ 10);
  private int callCount;
  private double meanRepliesPerSecond;
  private double latestRepliesPerSecond;
  private long intervalCount;
  private long intervalStartNanos;
  private long usualLatencyNanos;
  private int intervalArrivalCount;
  private int runIntervalCount;
  private long runExcessCallCount;

  FunctionLoad(List<ChainRoot> typeRoots) {
    this.typeRoots = typeRoots;
  }

  /** Returns the latency of its faster calls while they wait in no queue. */
  long getUsualLatencyNanos() {
    return usualLatencyNanos;
  }

  int getCallCount() {
    return callCount;
  }

  int getCallCount(String objectId) {
    return callCountsByObject.getInt(objectId);
  }

  /** Returns the latest reply rate, or the mean of a few seconds if a fault has lowered it. */
  double getRepliesPerSecond() {
    return Math.max(latestRepliesPerSecond, meanRepliesPerSecond);
  }

  int getObjectCount() {
    return callCountsByObject.size();
  }

  void addCall(String objectId) {
    callCount++;
    intervalArrivalCount++;
    callCountsByObject.addTo(objectId, 1);
  }

  void removeCall(String objectId) {
    callCount--;
    if (callCountsByObject.addTo(objectId, -1) == 1) {
      callCountsByObject.removeInt(objectId);
    }
  }

  /**
   * Returns whether calls have piled up at a multiple of the reply rate, while the replies are late
   * or have ceased. {@link #detectOverload} needs answers, which a surge can delay for seconds.
   */
  boolean hasSurge(long nowNanos) {
    long elapsedNanos = nowNanos - intervalStartNanos;
    return callCount > MIN_RUN_EXCESS_CALLS + countBurstCalls()
        && intervalCount > 0
        && (runIntervalCount > 0 || elapsedNanos > 2 * MIN_DELAY_NANOS)
        && intervalArrivalCount
            > MIN_RUN_EXCESS_CALLS
                + MIN_SURGE_ARRIVALS_PER_REPLY * getRepliesPerSecond() * elapsedNanos / 1e9;
  }

  /** Returns how many calls may be unanswered when an overload begins. */
  double countBurstCalls() {
    return (usualLatencyNanos / 1e9 + BURST_SECONDS) * getRepliesPerSecond();
  }

  /**
   * Adds an answer. Returns whether an interval has just ended and shows overload.
   *
   * @param hasQueue whether the latency may include a queue, so that it is not the usual one
   */
  boolean detectOverload(long latencyNanos, boolean isRefusal, boolean hasQueue, long nowNanos) {
    Sample sample = sampler.addAnswer(latencyNanos, isRefusal, nowNanos);
    if (sample == null) {
      return false;
    }
    double weight = Math.max(AVERAGE_WEIGHT, 1.0 / ++intervalCount);
    latestRepliesPerSecond = sample.countRepliesIn(1_000_000_000);
    meanRepliesPerSecond += (latestRepliesPerSecond - meanRepliesPerSecond) * weight;
    long excessNanos = sample.delayNanos() - usualLatencyNanos;
    if (intervalCount == 1 || (excessNanos < 0 && sample.refusalCount() == 0)) {
      usualLatencyNanos = sample.delayNanos();
    } else if (!hasQueue && runIntervalCount == 0) {
      usualLatencyNanos += (long) (excessNanos * weight);
    }
    int arrivalCount = intervalArrivalCount;
    intervalArrivalCount = 0;
    intervalStartNanos = nowNanos;
    if (sample.delayNanos() <= usualLatencyNanos + MIN_DELAY_NANOS
        || arrivalCount <= MIN_ARRIVALS_PER_REPLY * sample.replyCount()) {
      runIntervalCount = 0;
      return false;
    }
    if (runIntervalCount++ == 0) {
      runExcessCallCount = 0;
    } else {
      // The first interval may include the arrivals of an outage that has ended.
      runExcessCallCount += arrivalCount - sample.replyCount();
    }
    return runIntervalCount >= MIN_RUN_INTERVALS && runExcessCallCount >= MIN_RUN_EXCESS_CALLS;
  }
}
