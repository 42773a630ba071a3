package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ViewMessage;
import dev.leasehold.protocol.object.WatchRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The watches of one shard's objects, or of one {@link OwnerRoute}. Each new link gets them again,
 * and answers with snapshots.
 */
final class ShardWatches implements WatchSource {
  private static final long CHECK_INTERVAL_NANOS = 100_000_000;
  private static final long START_TIMEOUT_NANOS = Call.DEFAULT_TIMEOUT_MILLIS * 1_000_000L;

  private final EventLoop loop;
  private final Supplier<ObjectReply.@Nullable Failure> outageFinder;
  private final Set<Watch> watches = new LinkedHashSet<>();

  /** Those that are not paused. */
  private final Map<Long, Watch> watchesById = new LinkedHashMap<>();

  /** The deadlines of those without a first value, earliest first. */
  private final SequencedMap<Watch, Long> startDeadlinesNanos = new LinkedHashMap<>();

  private @Nullable Link link;
  private boolean isCheckScheduled;
  private long lastWatchId;

  /** {@code outageFinder} returns the failure of all of them once the peer is given up. */
  ShardWatches(EventLoop loop, Supplier<ObjectReply.@Nullable Failure> outageFinder) {
    this.loop = loop;
    this.outageFinder = outageFinder;
  }

  boolean isEmpty() {
    return watches.isEmpty();
  }

  List<Watch> listWatches() {
    return List.copyOf(watches);
  }

  @Override
  public void addWatch(Watch watch) {
    watches.add(watch);
    startDeadlinesNanos.put(watch, loop.getNanoTime() + START_TIMEOUT_NANOS);
    requestUpdates(watch);
    scheduleCheck();
  }

  /**
   * Passes a watch to its object's new shard, which answers with a snapshot unless it is paused.
   */
  void transferWatch(Watch watch, ShardWatches owner) {
    boolean isPaused = watch.id == 0;
    boolean isStarting = startDeadlinesNanos.containsKey(watch);
    removeWatch(watch);
    owner.addWatch(watch);
    if (!isStarting) {
      owner.markStarted(watch);
    }
    if (isPaused) {
      owner.stopUpdates(watch);
    }
  }

  @Override
  public void markStarted(Watch watch) {
    startDeadlinesNanos.remove(watch);
  }

  @Override
  public void removeWatch(Watch watch) {
    watches.remove(watch);
    startDeadlinesNanos.remove(watch);
    stopUpdates(watch);
  }

  /** A new ID keeps out the patches that were in transit when the watch was paused. */
  @Override
  public void requestUpdates(Watch watch) {
    watch.id = ++lastWatchId;
    watchesById.put(watch.id, watch);
    sendWatch(watch);
  }

  @Override
  public void stopUpdates(Watch watch) {
    if (watchesById.remove(watch.id) != null && link != null) {
      link.send(new GatewayMessage.Unwatch(watch.id));
    }
    watch.id = 0;
  }

  void openLink(Link openedLink) {
    link = openedLink;
    watchesById.values().forEach(this::sendWatch);
  }

  void resendWatches(Predicate<String> isDropped) {
    for (Watch watch : List.copyOf(watchesById.values())) {
      if (isDropped.test(watch.objectId)) {
        stopUpdates(watch);
        requestUpdates(watch);
      }
    }
  }

  void closeLink() {
    link = null;
  }

  void handleUpdate(GatewayMessage.ViewUpdate update) {
    ViewMessage message = ViewMessage.CODEC.decode(update.message());
    for (Long watchId : update.watchIds()) {
      Watch watch = watchesById.get(watchId);
      if (watch != null) {
        watch.acceptMessage(message);
      }
    }
  }

  private void sendWatch(Watch watch) {
    if (link != null) {
      link.send(
          new GatewayMessage.Watch(
              watch.id, watch.objectId, WatchRequest.CODEC.encode(watch.request)));
    }
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !watches.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(CHECK_INTERVAL_NANOS, this::failStalledWatches);
    }
  }

  /** Without this, a client of a cut-off gateway could not tell an outage from a quiet object. */
  private void failStalledWatches() {
    isCheckScheduled = false;
    ObjectReply.Failure outage = outageFinder.get();
    if (outage != null) {
      listWatches().forEach(watch -> watch.fail(outage));
    }
    while (!startDeadlinesNanos.isEmpty()
        && loop.getNanoTime() - startDeadlinesNanos.firstEntry().getValue() >= 0) {
      Watch watch = startDeadlinesNanos.firstEntry().getKey();
      watch.fail(
          new ObjectReply.Failure(
              ErrorCode.UNAVAILABLE,
              "%s sent no value within %d ms"
                  .formatted(watch.objectId, Call.DEFAULT_TIMEOUT_MILLIS)));
    }
    scheduleCheck();
  }
}
