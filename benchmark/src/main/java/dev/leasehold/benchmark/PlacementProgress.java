package dev.leasehold.benchmark;

import org.jspecify.annotations.Nullable;

/**
 * Decides from samples of the workers' gauges when all objects have been placed. In a large fleet
 * some objects are always moving to their peers, so no sample may count all of them.
 */
final class PlacementProgress {
  private static final double MAX_MOVING_FRACTION = 0.005;

  /** Longer than the load of the largest object takes. */
  private static final long SETTLING_NANOS = 5_000_000_000L;

  private final long objectCount;
  private @Nullable Long nearlyCompleteSinceNanos;

  PlacementProgress(long objectCount) {
    this.objectCount = objectCount;
  }

  boolean isComplete(long activeCount, long nowNanos) {
    if (activeCount < objectCount * (1 - MAX_MOVING_FRACTION)) {
      nearlyCompleteSinceNanos = null;
      return false;
    }
    if (nearlyCompleteSinceNanos == null) {
      nearlyCompleteSinceNanos = nowNanos;
    }
    return activeCount >= objectCount || nowNanos - nearlyCompleteSinceNanos >= SETTLING_NANOS;
  }
}
