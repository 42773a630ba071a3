package dev.leasehold.worker.executor;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one executor knows of the world's feeds and services: which exist, and whether they may
 * grow.
 */
final class QueueLimits {
  private final TurnClock clock;
  private final ReleaseCache releases;

  /** Those that shards have reported, and those that this executor has admitted. */
  private final Set<String> queueIds = new HashSet<>();

  private long lowDiskSpaceEndNanos;

  QueueLimits(TurnClock clock, ReleaseCache releases) {
    this.clock = clock;
    this.releases = releases;
    lowDiskSpaceEndNanos = clock.getNanoTime();
  }

  void addExistingQueues(List<String> objectIds) {
    queueIds.addAll(objectIds);
  }

  /** Admits all of {@code objectIds} and returns null, or admits none and returns why. */
  @Nullable String admitQueues(List<String> objectIds) {
    if (queueIds.containsAll(objectIds)) {
      return null;
    }
    List<String> newIds =
        objectIds.stream().filter(id -> !queueIds.contains(id)).distinct().toList();
    if (queueIds.size() + newIds.size() > releases.getMaxQueueCount()) {
      return "%s exceeds the limit of %d topics and services. Put IDs in the data instead of the name, or raise maxQueueCount in leasehold.json"
          .formatted(newIds.getLast(), releases.getMaxQueueCount());
    }
    queueIds.addAll(newIds);
    return null;
  }

  void markDiskSpaceLow(int durationMillis) {
    lowDiskSpaceEndNanos = clock.getNanoTime() + durationMillis * TurnClock.NANOS_PER_MILLI;
  }

  /** Covers all shards, because a feed's segments are spread over them. */
  boolean isDiskSpaceLow() {
    return clock.getNanoTime() - lowDiskSpaceEndNanos < 0;
  }
}
