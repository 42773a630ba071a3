package dev.leasehold.worker.executor;

import dev.leasehold.script.ScriptFailure;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits how much of an executor's time one function can spend in overruns: steps that run until
 * the CPU or allocation limit stops them, and stall every other object meanwhile.
 *
 * <p>The breaker opens first for the object that overran, for a time that doubles with each
 * overrun. It opens for all objects only when several different ones have overrun. Completed calls
 * reset both counts, so it also opens whenever overruns have taken more than a quarter of the time.
 */
final class CircuitBreaker {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final long INITIAL_BACKOFF_NANOS = 10 * SECOND_NANOS;
  private static final int MAX_BACKOFF_SHIFT = 6;
  private static final long OVERRUN_WINDOW_NANOS = 60 * SECOND_NANOS;
  private static final long OVERRUN_NANOS = SECOND_NANOS;
  private static final long ABANDONMENT_NANOS = 4 * SECOND_NANOS;
  private static final int TIME_SHARE_DIVISOR = 4;
  private static final long MAX_PENALTY_NANOS = 24 * OVERRUN_NANOS * TIME_SHARE_DIVISOR;

  enum Policy {
    /** An open breaker fails a call, so it opens late, and any completed call resets the count. */
    CALLS(2, 5, 10 * SECOND_NANOS),
    /** An open breaker only delays a tick, so it opens early. */
    TICKS(1, 3, 3 * SECOND_NANOS);

    private final int overrunsPerObject;
    private final int objectsPerFunction;
    private final long openNanos;

    Policy(int overrunsPerObject, int objectsPerFunction, long openNanos) {
      this.overrunsPerObject = overrunsPerObject;
      this.objectsPerFunction = objectsPerFunction;
      this.openNanos = openNanos;
    }
  }

  private record Overruns(int count, long openUntilNanos) {}

  private final String functionName;
  private final Policy policy;
  private final Map<String, Overruns> overrunsByObject = new HashMap<>();
  private int recentObjectCount;
  private long lastOverrunNanos;

  /** The time after the last overrun at which overruns are within their share again. */
  private long penaltyNanos;

  /** The object that caused all of the penalty, or null if several did. */
  private @Nullable String solePenalizedObjectId;

  CircuitBreaker(String functionName, Policy policy) {
    this.functionName = functionName;
    this.policy = policy;
  }

  void recordOverrun(String objectId, long nowNanos) {
    recordStall(objectId, OVERRUN_NANOS, nowNanos);
  }

  /** Records an overrun that had to be ended by force, which takes longer. */
  void recordAbandonment(String objectId, long nowNanos) {
    recordStall(objectId, ABANDONMENT_NANOS, nowNanos);
  }

  private void recordStall(String objectId, long stallNanos, long nowNanos) {
    long remainingPenaltyNanos = getPenaltyNanos(nowNanos);
    solePenalizedObjectId =
        remainingPenaltyNanos == 0 || objectId.equals(solePenalizedObjectId) ? objectId : null;
    penaltyNanos = remainingPenaltyNanos + stallNanos * TIME_SHARE_DIVISOR;
    Overruns previous = overrunsByObject.get(objectId);
    int count = previous == null ? 1 : previous.count() + 1;
    int shift = Math.min(count - policy.overrunsPerObject, MAX_BACKOFF_SHIFT);
    overrunsByObject.put(
        objectId, new Overruns(count, nowNanos + (shift < 0 ? 0 : INITIAL_BACKOFF_NANOS << shift)));
    if (nowNanos - lastOverrunNanos > OVERRUN_WINDOW_NANOS) {
      recentObjectCount = 0;
    }
    recentObjectCount = Math.min(recentObjectCount + 1, overrunsByObject.size());
    lastOverrunNanos = nowNanos;
  }

  void recordCompletion(String objectId) {
    if (!overrunsByObject.isEmpty()) {
      overrunsByObject.remove(objectId);
      if (policy == Policy.CALLS) {
        recentObjectCount = 0;
      }
    }
  }

  /** Returns for how long the function may not run on the object; not positive if it may. */
  long getOpenNanos(String objectId, long nowNanos) {
    if (penaltyNanos == 0) {
      return 0;
    }
    long excessPenaltyNanos = getPenaltyNanos(nowNanos) - MAX_PENALTY_NANOS;
    boolean isPenalized = solePenalizedObjectId == null || solePenalizedObjectId.equals(objectId);
    return Math.max(isPenalized ? excessPenaltyNanos : 0, getBackoffNanos(objectId, nowNanos));
  }

  private long getPenaltyNanos(long nowNanos) {
    return penaltyNanos == 0 ? 0 : Math.max(0, penaltyNanos - (nowNanos - lastOverrunNanos));
  }

  private long getBackoffNanos(String objectId, long nowNanos) {
    Overruns overruns = overrunsByObject.get(objectId);
    return Math.max(
        overruns == null ? 0 : overruns.openUntilNanos() - nowNanos,
        recentObjectCount < policy.objectsPerFunction
            ? 0
            : lastOverrunNanos + policy.openNanos - nowNanos);
  }

  ScriptFailure createFailure(String objectId, long nowNanos) {
    return ScriptFailure.createScriptError(
        "%s repeatedly passed its CPU or allocation limit, so it is not run on %s for %d s, or until a new release is deployed"
            .formatted(
                functionName,
                objectId,
                Math.ceilDiv(getOpenNanos(objectId, nowNanos), SECOND_NANOS)));
  }
}
