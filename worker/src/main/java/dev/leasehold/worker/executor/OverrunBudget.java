package dev.leasehold.worker.executor;

import dev.leasehold.protocol.TokenBucket;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits one function's overruns on an executor: steps that run until the CPU or allocation limit
 * stops them, and stall every other object meanwhile.
 *
 * <p>An overrun takes a token from the object's bucket and from the function's, and the function
 * runs only while both have one. The object's bucket is smaller and refills more slowly, so one
 * object cannot empty the function's.
 */
final class OverrunBudget {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final int OBJECT_CAPACITY = 2;
  private static final long OBJECT_NANOS_PER_TOKEN = 60 * SECOND_NANOS;

  /** An empty bucket only delays a tick, but fails a call. */
  private static final int TICK_CAPACITY = 3;

  private static final int CALL_CAPACITY = 10;

  /** With the CPU limit of 1 s, overruns take a quarter of the executor's time. */
  private static final long FUNCTION_NANOS_PER_TOKEN = 4 * SECOND_NANOS;

  /** A step that is ended by force has run for four times the CPU limit. */
  static final int ABANDONMENT_TOKEN_COUNT = 4;

  private final String functionName;
  private final int functionCapacity;
  private final Map<String, TokenBucket> objectBuckets = new HashMap<>();

  /** Null until the first overrun. */
  private @Nullable TokenBucket functionBucket;

  OverrunBudget(String functionName, HandlerKind kind) {
    this.functionName = functionName;
    functionCapacity = kind == HandlerKind.TICK ? TICK_CAPACITY : CALL_CAPACITY;
  }

  void chargeOverrun(String objectId, int tokenCount, long nowNanos) {
    if (functionBucket == null) {
      functionBucket = new TokenBucket(functionCapacity, FUNCTION_NANOS_PER_TOKEN, nowNanos);
    }
    functionBucket.consumeTokens(tokenCount, nowNanos);
    objectBuckets.values().removeIf(bucket -> bucket.getRefillNanos(nowNanos) == 0);
    objectBuckets
        .computeIfAbsent(
            objectId, _ -> new TokenBucket(OBJECT_CAPACITY, OBJECT_NANOS_PER_TOKEN, nowNanos))
        .consumeTokens(tokenCount, nowNanos);
  }

  /** Returns for how long the function may not run on the object; 0 if it may. */
  long getWaitNanos(String objectId, long nowNanos) {
    if (functionBucket == null) {
      return 0;
    }
    TokenBucket objectBucket = objectBuckets.get(objectId);
    return Math.max(
        functionBucket.getWaitNanos(nowNanos),
        objectBucket == null ? 0 : objectBucket.getWaitNanos(nowNanos));
  }

  /** Returns why the function may not run on the object, or null. */
  @Nullable Failure checkBudget(String objectId, long nowNanos) {
    long waitNanos = getWaitNanos(objectId, nowNanos);
    return waitNanos == 0
        ? null
        : Failure.createScriptError(
            "%s repeatedly passed its CPU or allocation limit, so it is not run on %s for %d s, or until a new release is deployed"
                .formatted(functionName, objectId, Math.ceilDiv(waitNanos, SECOND_NANOS)));
  }
}
