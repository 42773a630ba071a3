package dev.leasehold.worker.executor;

import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.script.ScriptFailure;

/**
 * Stops the objects of one type from multiplying through ticks, timers and hooks, each of which
 * begins a new chain and so evades the {@link ChainBudget}. There is one for each type, release and
 * executor.
 *
 * <p>It is a leaky bucket over creations minus destructions, so a stable population never fills it,
 * whatever its turnover. While it is open, the type's objects that have {@link CreatorTypes} run no
 * tick or timer, and no more are created.
 */
final class CreationRateLimit {
  private static final long MINUTE_NANOS = 60_000_000_000L;
  private static final long LEAK_NANOS = 10 * MINUTE_NANOS;
  private static final long INITIAL_OPEN_NANOS = 10 * MINUTE_NANOS;
  private static final int MAX_BACKOFF_SHIFT = 16;

  /**
   * The weight of a ticking object that does not descend from its own type, such as one from a
   * spawner.
   */
  private static final double NON_RECURSIVE_WEIGHT = 0.2;

  private final TypeManifest type;
  private final int typeHash;
  private double growth;
  private long lastCreationNanos;
  private int openCount;
  private long openUntilNanos;

  CreationRateLimit(TypeManifest type) {
    this.type = type;
    typeHash = CreatorTypes.hashType(type.name());
  }

  /** Counts a new object, and returns whether that opened the limit. */
  boolean countCreation(long creatorTypes, int maxGrowth, long nowNanos) {
    boolean isRecursive = CreatorTypes.containsType(creatorTypes, typeHash);
    if (!isRecursive && (creatorTypes == CreatorTypes.NONE || type.tickIntervalMillis() == 0)) {
      return false;
    }
    double leaked =
        growth == 0 ? 0 : (double) maxGrowth * (nowNanos - lastCreationNanos) / LEAK_NANOS;
    growth = Math.max(0, growth - leaked) + (isRecursive ? 1 : NON_RECURSIVE_WEIGHT);
    lastCreationNanos = nowNanos;
    if (growth < maxGrowth) {
      return false;
    }
    openUntilNanos = nowNanos + (INITIAL_OPEN_NANOS << Math.min(openCount++, MAX_BACKOFF_SHIFT));
    return true;
  }

  void countDestruction() {
    growth = Math.max(0, growth - 1);
  }

  /**
   * Returns whether an object with {@code creatorTypes} may neither be created nor run ticks and
   * timers.
   */
  boolean isOpen(long creatorTypes, long nowNanos) {
    return openCount > 0 && creatorTypes != CreatorTypes.NONE && nowNanos - openUntilNanos < 0;
  }

  ScriptFailure createFailure(long nowNanos) {
    return ScriptFailure.createScriptError(
        "Objects of type %s multiplied through ticks, timers or hooks beyond the limit. For %d min, or until a new release is deployed, those create no more of them, and the ones that they created run no tick or timer"
            .formatted(type.name(), Math.ceilDiv(openUntilNanos - nowNanos, MINUTE_NANOS)));
  }
}
