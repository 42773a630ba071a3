package dev.leasehold.worker.executor;

import dev.leasehold.protocol.TokenBucket;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.TypeManifest;
import org.jspecify.annotations.Nullable;

/**
 * Stops the objects of one type from multiplying through ticks, timers and hooks, each of which
 * begins a new chain and so evades the {@link ChainBudget}. There is one for each type, release and
 * executor.
 *
 * <p>A creation takes tokens from a bucket and a destruction refunds them, so a stable population
 * never empties it, whatever its turnover. From when the bucket is empty until it is full again,
 * the type's objects that have {@link CreatorTypes} run no tick or timer, and no more are created.
 */
final class CreationRateLimit {
  private static final long MINUTE_NANOS = 60_000_000_000L;
  private static final long REFILL_NANOS = 10 * MINUTE_NANOS;
  private static final int MAX_BACKOFF_SHIFT = 16;

  /**
   * The cost of an object that descends from its own type. Any other ticking one, such as from a
   * spawner, costs 1.
   */
  private static final long RECURSIVE_TOKEN_COUNT = 5;

  private final TypeManifest type;
  private final int typeHash;

  /** Null until the first creation that counts. */
  private @Nullable TokenBucket bucket;

  private int exhaustionCount;
  private long exhaustedUntilNanos;

  CreationRateLimit(TypeManifest type) {
    this.type = type;
    typeHash = CreatorTypes.hashType(type.name());
  }

  /** Counts a new object, and returns whether that emptied the bucket. */
  boolean countCreation(long creatorTypes, int maxGrowth, long nowNanos) {
    boolean isRecursive = CreatorTypes.containsType(creatorTypes, typeHash);
    if (!isRecursive && (creatorTypes == CreatorTypes.NONE || type.tickIntervalMillis() == 0)) {
      return false;
    }
    long capacity = maxGrowth * RECURSIVE_TOKEN_COUNT;
    if (bucket == null) {
      bucket = new TokenBucket(capacity, REFILL_NANOS / capacity, nowNanos);
    }
    bucket.consumeTokens(isRecursive ? RECURSIVE_TOKEN_COUNT : 1, nowNanos);
    if (bucket.getWaitNanos(nowNanos) == 0) {
      return false;
    }
    // Without the backoff, a defect that nobody corrects would add maxGrowth objects at each
    // refill.
    exhaustedUntilNanos =
        nowNanos + (REFILL_NANOS << Math.min(exhaustionCount++, MAX_BACKOFF_SHIFT));
    return true;
  }

  void countDestruction(long nowNanos) {
    if (bucket != null) {
      bucket.refundTokens(RECURSIVE_TOKEN_COUNT, nowNanos);
    }
  }

  /**
   * Returns whether an object with {@code creatorTypes} may neither be created nor run ticks and
   * timers.
   */
  boolean isExhausted(long creatorTypes, long nowNanos) {
    return getWaitNanos(creatorTypes, nowNanos) > 0;
  }

  /** Returns for how long {@link #isExhausted} holds. */
  long getWaitNanos(long creatorTypes, long nowNanos) {
    return exhaustionCount > 0 && creatorTypes != CreatorTypes.NONE
        ? Math.max(0, exhaustedUntilNanos - nowNanos)
        : 0;
  }

  Failure createFailure(long nowNanos) {
    return Failure.createScriptError(
        "Objects of type %s multiplied through ticks, timers or hooks beyond the limit. For %d min, or until a new release is deployed, those create no more of them, and the ones that they created run no tick or timer"
            .formatted(type.name(), Math.ceilDiv(exhaustedUntilNanos - nowNanos, MINUTE_NANOS)));
  }
}
