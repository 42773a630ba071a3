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
 *
 * <p>In a chain that a player began, the player has a bucket like an object's. One player can empty
 * neither of the others: the function's pays only while the player's has a token, and the object's
 * only while the player's is full.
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
  private final Map<String, TokenBucket> playerBuckets = new HashMap<>();

  /** Null until the first overrun. */
  private @Nullable TokenBucket functionBucket;

  OverrunBudget(String functionName, HandlerKind kind) {
    this.functionName = functionName;
    functionCapacity = kind == HandlerKind.TICK ? TICK_CAPACITY : CALL_CAPACITY;
  }

  void chargeOverrun(String objectId, @Nullable String player, int tokenCount, long nowNanos) {
    if (functionBucket == null) {
      functionBucket = new TokenBucket(functionCapacity, FUNCTION_NANOS_PER_TOKEN, nowNanos);
    }
    TokenBucket playerBucket = player == null ? null : playerBuckets.get(player);
    if (playerBucket == null || playerBucket.getWaitNanos(nowNanos) == 0) {
      functionBucket.consumeTokens(tokenCount, nowNanos);
    }
    if (playerBucket == null || playerBucket.getRefillNanos(nowNanos) == 0) {
      chargeBucket(objectBuckets, objectId, tokenCount, nowNanos);
    }
    if (player != null) {
      chargeBucket(playerBuckets, player, tokenCount, nowNanos);
    }
  }

  private static void chargeBucket(
      Map<String, TokenBucket> buckets, String key, int tokenCount, long nowNanos) {
    buckets.values().removeIf(bucket -> bucket.getRefillNanos(nowNanos) == 0);
    buckets
        .computeIfAbsent(
            key, _ -> new TokenBucket(OBJECT_CAPACITY, OBJECT_NANOS_PER_TOKEN, nowNanos))
        .consumeTokens(tokenCount, nowNanos);
  }

  /** Returns for how long the function may not run on the object; 0 if it may. */
  long getWaitNanos(String objectId, long nowNanos) {
    if (functionBucket == null) {
      return 0;
    }
    return Math.max(
        functionBucket.getWaitNanos(nowNanos),
        getBucketWaitNanos(objectBuckets, objectId, nowNanos));
  }

  private static long getBucketWaitNanos(
      Map<String, TokenBucket> buckets, @Nullable String key, long nowNanos) {
    TokenBucket bucket = key == null ? null : buckets.get(key);
    return bucket == null ? 0 : bucket.getWaitNanos(nowNanos);
  }

  /** Returns why the function may not run on the object for {@code player}, or null. */
  @Nullable Failure checkBudget(String objectId, @Nullable String player, long nowNanos) {
    long waitNanos =
        Math.max(
            getWaitNanos(objectId, nowNanos), getBucketWaitNanos(playerBuckets, player, nowNanos));
    return waitNanos == 0
        ? null
        : Failure.createScriptError(
            "%s repeatedly passed its CPU or allocation limit, so it is not run on %s for %d s, or until a new release is deployed"
                .formatted(functionName, objectId, Math.ceilDiv(waitNanos, SECOND_NANOS)));
  }
}
