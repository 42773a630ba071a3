package dev.leasehold.worker.executor;

import dev.leasehold.protocol.TokenBucket;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import java.util.HashMap;
import java.util.List;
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
 * <p>In a chain that a player began, the player has a bucket for each object and one for all, with
 * half of those capacities. One player thus empties no shared bucket, nor one object a player's.
 *
 * <p>The source of an overrun is its player, or else its object. A source that has overrun recently
 * leaves a reserve in the buckets that it shares. Only first overruns can thus empty those, which
 * is how a defective release shows.
 */
final class OverrunBudget {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final int OBJECT_CAPACITY = 2;
  private static final long OBJECT_NANOS_PER_TOKEN = 60 * SECOND_NANOS;

  /** An empty bucket only delays a tick, but fails a call. */
  private static final int TICK_CAPACITY = 3;

  private static final int CALL_CAPACITY = 10;
  private static final int PLAYER_CAPACITY = CALL_CAPACITY / 2;

  /** With the CPU limit of 1 s, overruns take a quarter of the executor's time. */
  private static final long FUNCTION_NANOS_PER_TOKEN = 4 * SECOND_NANOS;

  /** A step that is ended by force has run for four times the CPU limit. */
  static final int ABANDONMENT_TOKEN_COUNT = 4;

  /** For how long after its latest overrun a source cannot use the reserve. */
  private static final long SOURCE_RETENTION_NANOS = 3_600 * SECOND_NANOS;

  private final String functionName;
  private final int functionCapacity;
  private final int reserveCapacity;
  private final Buckets<String> objectBuckets =
      new Buckets<>(OBJECT_CAPACITY, OBJECT_NANOS_PER_TOKEN);
  private final Buckets<String> playerBuckets =
      new Buckets<>(PLAYER_CAPACITY, OBJECT_NANOS_PER_TOKEN / PLAYER_CAPACITY);

  /** By player and object ID. */
  private final Buckets<List<String>> pairBuckets =
      new Buckets<>(OBJECT_CAPACITY / 2, OBJECT_NANOS_PER_TOKEN);

  /** A player on all objects or on one, or an object without a player. */
  private record Source(@Nullable String player, @Nullable String objectId) {}

  private final Map<Source, Long> lastOverrunNanos = new HashMap<>();

  /** Null until the first overrun. */
  private @Nullable TokenBucket functionBucket;

  OverrunBudget(String functionName, HandlerKind kind) {
    this.functionName = functionName;
    functionCapacity = kind == HandlerKind.TICK ? TICK_CAPACITY : CALL_CAPACITY;
    reserveCapacity = kind == HandlerKind.TICK ? TICK_CAPACITY : CALL_CAPACITY - PLAYER_CAPACITY;
  }

  void chargeOverrun(String objectId, @Nullable String player, int tokenCount, long nowNanos) {
    if (functionBucket == null) {
      functionBucket = new TokenBucket(functionCapacity, FUNCTION_NANOS_PER_TOKEN, nowNanos);
    }
    if (player != null) {
      if (!pairBuckets.chargeTokens(List.of(player, objectId), tokenCount, nowNanos)
          || !playerBuckets.chargeTokens(player, tokenCount, nowNanos)) {
        // A handler that was already suspended has overrun beyond the player's budget.
        return;
      }
    }
    functionBucket.consumeTokens(tokenCount, nowNanos);
    objectBuckets.chargeTokens(objectId, player == null ? tokenCount : 1, nowNanos);
    lastOverrunNanos.values().removeIf(nanos -> nowNanos - nanos > SOURCE_RETENTION_NANOS);
    lastOverrunNanos.put(new Source(player, objectId), nowNanos);
    if (player != null) {
      lastOverrunNanos.put(new Source(player, null), nowNanos);
    }
  }

  /** Returns for how long the function may not run on the object without a player; 0 if it may. */
  long getWaitNanos(String objectId, long nowNanos) {
    return functionBucket == null
        ? 0
        : Math.max(
            getSharedWaitNanos(objectId, nowNanos),
            getReserveWaitNanos(new Source(null, objectId), nowNanos));
  }

  /** Returns for how long the overruns of {@code player} keep it from running the function. */
  long getPlayerWaitNanos(String objectId, @Nullable String player, long nowNanos) {
    if (player == null || functionBucket == null) {
      return 0;
    }
    long ownWaitNanos =
        Math.max(
            playerBuckets.getWaitNanos(player, nowNanos),
            pairBuckets.getWaitNanos(List.of(player, objectId), nowNanos));
    long reserveWaitNanos =
        Math.max(
            getReserveWaitNanos(new Source(player, null), nowNanos),
            hasRecentOverrun(new Source(player, objectId), nowNanos)
                ? objectBuckets.getRefillNanos(objectId, nowNanos)
                : 0);
    return Math.max(ownWaitNanos, reserveWaitNanos);
  }

  /** A source with a recent overrun waits until the function's bucket has the whole reserve. */
  private long getReserveWaitNanos(Source source, long nowNanos) {
    return functionBucket != null && hasRecentOverrun(source, nowNanos)
        ? Math.max(
            0,
            functionBucket.getRefillNanos(nowNanos)
                - (functionCapacity - reserveCapacity) * FUNCTION_NANOS_PER_TOKEN)
        : 0;
  }

  private boolean hasRecentOverrun(Source source, long nowNanos) {
    Long nanos = lastOverrunNanos.get(source);
    return nanos != null && nowNanos - nanos <= SOURCE_RETENTION_NANOS;
  }

  private long getSharedWaitNanos(String objectId, long nowNanos) {
    if (functionBucket == null) {
      return 0;
    }
    return Math.max(
        functionBucket.getWaitNanos(nowNanos), objectBuckets.getWaitNanos(objectId, nowNanos));
  }

  /** Returns why the function may not run on the object for {@code player}, or null. */
  @Nullable Failure checkBudget(String objectId, @Nullable String player, long nowNanos) {
    long sharedWaitNanos =
        player == null ? getWaitNanos(objectId, nowNanos) : getSharedWaitNanos(objectId, nowNanos);
    long playerWaitNanos = getPlayerWaitNanos(objectId, player, nowNanos);
    long waitNanos = Math.max(sharedWaitNanos, playerWaitNanos);
    return waitNanos == 0
        ? null
        : Failure.createScriptError(
            "%s repeatedly passed its CPU or allocation limit, so it is not run on %s%s for %d s, or until a new release is deployed"
                .formatted(
                    functionName,
                    objectId,
                    playerWaitNanos > sharedWaitNanos ? " in requests of " + player : "",
                    Math.ceilDiv(waitNanos, SECOND_NANOS)));
  }

  /** Buckets of one size by key. Full ones are removed. */
  private static final class Buckets<K> {
    private final Map<K, TokenBucket> byKey = new HashMap<>();
    private final int capacity;
    private final long nanosPerToken;

    Buckets(int capacity, long nanosPerToken) {
      this.capacity = capacity;
      this.nanosPerToken = nanosPerToken;
    }

    /** Returns whether the bucket had a token. */
    boolean chargeTokens(K key, int tokenCount, long nowNanos) {
      boolean hadToken = getWaitNanos(key, nowNanos) == 0;
      byKey.values().removeIf(bucket -> bucket.getRefillNanos(nowNanos) == 0);
      byKey
          .computeIfAbsent(key, _ -> new TokenBucket(capacity, nanosPerToken, nowNanos))
          .consumeTokens(tokenCount, nowNanos);
      return hadToken;
    }

    long getRefillNanos(K key, long nowNanos) {
      TokenBucket bucket = byKey.get(key);
      return bucket == null ? 0 : bucket.getRefillNanos(nowNanos);
    }

    long getWaitNanos(K key, long nowNanos) {
      TokenBucket bucket = byKey.get(key);
      return bucket == null ? 0 : bucket.getWaitNanos(nowNanos);
    }
  }
}
