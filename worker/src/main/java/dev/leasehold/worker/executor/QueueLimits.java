package dev.leasehold.worker.executor;

import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one executor knows of the world's feeds and services: which exist, and whether they may
 * grow.
 */
final class QueueLimits {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueueLimits.class);

  /** A feed repeats its report every 500 ms, as long as the lag lasts. */
  private static final int STOP_MILLIS = 2_000;

  private static final long MIN_RENEWAL_INTERVAL_NANOS = 250 * TurnClock.NANOS_PER_MILLI;

  private final TurnClock clock;
  private final ReleaseCache releases;

  /** Those that shards have reported, and those that this executor has admitted. */
  private final Set<String> queueIds = new HashSet<>();

  /** By the ID of a feed on this executor. */
  private final Map<String, StoppedPublishers> stoppedPublishers = new HashMap<>();

  private long lowDiskSpaceEndNanos;

  private static final class StoppedPublishers {
    final Set<ChainRoot> roots = new LinkedHashSet<>();
    int releaseNumber;
    long renewalNanos;
  }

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

  /**
   * Stops the method or schedule of {@code root} on all objects of its type, together with the
   * earlier publishers of {@code feed}. Chains that have begun still publish. So do services if the
   * lagging group {@code hasConsumer}, whose batch may have to wait for such a call.
   */
  void stopPublishers(Activation feed, ChainRoot root, String cause, boolean hasConsumer) {
    StoppedPublishers stopped =
        stoppedPublishers.computeIfAbsent(feed.objectId, _ -> new StoppedPublishers());
    long elapsedNanos = clock.getNanoTime() - stopped.renewalNanos;
    if (elapsedNanos > STOP_MILLIS * TurnClock.NANOS_PER_MILLI
        || stopped.releaseNumber != releases.getActiveNumber()) {
      // In a new release, the same roots may publish nothing.
      stopped.roots.clear();
      stopped.releaseNumber = releases.getActiveNumber();
    }
    boolean isNew =
        !root.objectId().startsWith(RuntimeTypes.PREFIX) && stopped.roots.add(root.toTypeRoot());
    if (isNew || (!stopped.roots.isEmpty() && elapsedNanos >= MIN_RENEWAL_INTERVAL_NANOS)) {
      stopped.renewalNanos = clock.getNanoTime();
      String message =
          cause + ". Its publishers are stopped until that group catches up or is deleted";
      feed.registration.sendIfConnected(
          new WorkerMessage.Throttle(
              List.copyOf(stopped.roots), STOP_MILLIS, message, /* allowsServices= */ hasConsumer));
      if (isNew) {
        LOGGER.warn("{}; they include {}", message, root.objectId());
      }
    }
  }

  void markDiskSpaceLow(int durationMillis) {
    lowDiskSpaceEndNanos = clock.getNanoTime() + durationMillis * TurnClock.NANOS_PER_MILLI;
  }

  /** Covers all shards, because a feed's segments are spread over them. */
  boolean isDiskSpaceLow() {
    return clock.getNanoTime() - lowDiskSpaceEndNanos < 0;
  }
}
