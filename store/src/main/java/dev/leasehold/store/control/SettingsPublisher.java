package dev.leasehold.store.control;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.transport.ClusterRouter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Copies the world settings into every shard's log, and retries until each has committed them. */
final class SettingsPublisher {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private record Waiter(long version, Runnable callback) {}

  private final ClusterRouter router;

  /** By shard ID. */
  private final Map<Integer, Long> committedVersions = new TreeMap<>();

  private final Consumer<WorldSettings> newerSettingsListener;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private WorldSettings settings = WorldSettings.INITIAL;
  private boolean isStopped;

  SettingsPublisher(ClusterRouter router, Consumer<WorldSettings> newerSettingsListener) {
    this.newerSettingsListener = newerSettingsListener;
    this.router = router;
  }

  /** Sends the settings to the shards that are new, and stops waiting for those that are gone. */
  void setShards(Set<Integer> shardIds) {
    committedVersions.keySet().retainAll(shardIds);
    for (int shardId : shardIds) {
      if (committedVersions.putIfAbsent(shardId, 0L) == null && settings.version() > 0) {
        sendSettings(shardId, settings);
      }
    }
    releaseWaiters();
  }

  /** Returns whether every shard has the settings last published. */
  boolean isCommitted() {
    return Collections.min(committedVersions.values()) >= settings.version();
  }

  void publishSettings(WorldSettings latest) {
    if (latest.version() > settings.version()) {
      settings = latest;
      committedVersions.keySet().forEach(shardId -> sendSettings(shardId, latest));
    }
  }

  /** Runs {@code callback} once every shard has the settings last published, or newer ones. */
  void runWhenCommitted(Runnable callback) {
    waiters.add(new Waiter(settings.version(), callback));
    releaseWaiters();
  }

  void stop() {
    isStopped = true;
    waiters.clear();
  }

  private void sendSettings(int shardId, WorldSettings sent) {
    if (isStopped
        || sent.version() < settings.version()
        || !committedVersions.containsKey(shardId)) {
      return;
    }
    router
        .sendShardRequest(shardId, new ShardRequest.SetSettings(sent), REQUEST_TIMEOUT)
        .whenComplete(
            (response, _) -> {
              if (response instanceof ShardResponse.Done) {
                committedVersions.computeIfPresent(
                    shardId, (_, version) -> Math.max(version, sent.version()));
                releaseWaiters();
              } else {
                if (response instanceof ShardResponse.NewerSettings(WorldSettings newer)
                    && newer.version() > settings.version()
                    && !isStopped) {
                  newerSettingsListener.accept(newer);
                }
                router.getLoop().schedule(RETRY_DELAY.toNanos(), () -> sendSettings(shardId, sent));
              }
            });
  }

  private void releaseWaiters() {
    long committedVersion = Collections.min(committedVersions.values());
    while (!waiters.isEmpty() && waiters.getFirst().version() <= committedVersion) {
      waiters.removeFirst().callback().run();
    }
  }
}
