package dev.leasehold.gateway.forwarding;

import static dev.leasehold.gateway.forwarding.CongestionWindow.TARGET_DELAY_NANOS;

import dev.leasehold.gateway.forwarding.DelaySampler.Sample;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered calls of one script function on one shard, and whether their queue keeps growing.
 *
 * <p>Overload is a run of intervals in which the delay is above the target and calls arrive faster
 * than replies, and over which the delay grows or the shard refuses a third of the calls. After an
 * election or a failover the delay falls; a function that is slow by design has a constant one; and
 * a single burst, or clients that wait for each reply, have no excess of arrivals.
 */
final class FunctionLoad {
  private static final double AVERAGE_WEIGHT = 0.05;
  private static final int MIN_RUN_INTERVALS = 3;
  private static final int MIN_RUN_EXCESS_CALLS = 32;
  private static final double MIN_ARRIVALS_PER_REPLY = 1.1;

  private final Object2IntOpenHashMap<String> callCountsByObject = new Object2IntOpenHashMap<>();
  private final DelaySampler sampler = new DelaySampler(/* percentile= */ 10);
  private int callCount;
  private double meanRepliesPerSecond;
  private int intervalArrivalCount;
  private int runIntervalCount;
  private long runExcessCallCount;
  private long runFirstDelayNanos;

  int getCallCount() {
    return callCount;
  }

  int getCallCount(String objectId) {
    return callCountsByObject.getInt(objectId);
  }

  /** Returns the reply rate over the last few seconds, which a short fault hardly lowers. */
  double getMeanRepliesPerSecond() {
    return meanRepliesPerSecond;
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

  /** Adds an answer. Returns the latest interval if it has just ended and shows overload. */
  @Nullable Sample detectOverload(long latencyNanos, boolean isRefusal, long nowNanos) {
    Sample sample = sampler.addAnswer(latencyNanos, isRefusal, nowNanos);
    if (sample == null) {
      return null;
    }
    meanRepliesPerSecond +=
        (sample.countRepliesIn(1_000_000_000) - meanRepliesPerSecond) * AVERAGE_WEIGHT;
    int arrivalCount = intervalArrivalCount;
    intervalArrivalCount = 0;
    if (sample.delayNanos() <= TARGET_DELAY_NANOS
        || arrivalCount <= MIN_ARRIVALS_PER_REPLY * sample.replyCount()) {
      runIntervalCount = 0;
      return null;
    }
    if (runIntervalCount++ == 0) {
      runFirstDelayNanos = sample.delayNanos();
      runExcessCallCount = 0;
    } else {
      // The first interval may include the arrivals of an outage that has ended.
      runExcessCallCount += arrivalCount - sample.replyCount();
    }
    boolean isOverloaded =
        runIntervalCount >= MIN_RUN_INTERVALS
            && runExcessCallCount >= MIN_RUN_EXCESS_CALLS
            && (sample.delayNanos() >= runFirstDelayNanos + TARGET_DELAY_NANOS
                || sample.refusalCount() > sample.replyCount() / 2);
    return isOverloaded ? sample : null;
  }
}
