package dev.leasehold.benchmark;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides from samples of the workers' gauges when all objects have been placed. In a large fleet
 * some objects are always moving to their peers, so no sample may count all of them. Each object
 * must then appear in a listing of the active objects.
 */
final class PlacementProgress {
  private static final double MAX_MOVING_FRACTION = 0.005;

  /** Longer than the load of the largest object takes. */
  private static final long SETTLING_NANOS = 5_000_000_000L;

  private final long objectCount;
  private final Set<String> unlistedIds;
  private final Supplier<Set<String>> listActiveObjects;
  private @Nullable Long nearlyCompleteSinceNanos;

  PlacementProgress(Collection<String> objectIds, Supplier<Set<String>> listActiveObjects) {
    objectCount = objectIds.size();
    unlistedIds = new HashSet<>(objectIds);
    this.listActiveObjects = listActiveObjects;
  }

  boolean isComplete(long activeCount, long nowNanos) {
    if (isSettled(activeCount, nowNanos) && activeCount < objectCount) {
      unlistedIds.removeAll(listActiveObjects.get());
    }
    return activeCount >= objectCount
        || (nearlyCompleteSinceNanos != null && unlistedIds.isEmpty());
  }

  /** As {@link #isComplete}, but takes the last few objects to be moving, without a listing. */
  boolean isSettled(long activeCount, long nowNanos) {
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
