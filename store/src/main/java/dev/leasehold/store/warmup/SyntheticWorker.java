package dev.leasehold.store.warmup;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Message;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import java.util.HashMap;
import java.util.Map;

/** A worker with one executor, which registers with every shard and renews on its data link. */
final class SyntheticWorker implements Link.Listener {
  private static final long RENEWAL_INTERVAL_NANOS = 20_000_000;

  private final String name;
  private final SyntheticWorld world;
  private final ClusterRouter router;
  private final Map<Integer, SyntheticRegistration> registrations = new HashMap<>();
  private final Map<Integer, Link> links = new HashMap<>();
  private long renewalNanos;

  SyntheticWorker(String name, SyntheticWorld world, ClusterRouter router) {
    this.name = name;
    this.world = world;
    this.router = router;
    renewalNanos = router.getLoop().getNanoTime();
    router.start(_ -> this);
  }

  void runStep() {
    registrations.values().forEach(SyntheticRegistration::runStep);
    long nowNanos = router.getLoop().getNanoTime();
    if (nowNanos - renewalNanos >= RENEWAL_INTERVAL_NANOS) {
      renewalNanos = nowNanos;
      links.forEach((shardId, link) -> getRegistration(shardId).sendRenewal(link, nowNanos));
    }
  }

  /** Closes the connections without a drain, as the end of a process does. */
  void kill() {
    router.close();
  }

  private SyntheticRegistration getRegistration(int shardId) {
    return registrations.computeIfAbsent(shardId, _ -> new SyntheticRegistration(name, world));
  }

  @Override
  public void onLinkOpened(int shardId, Link link) {
    links.put(shardId, link);
    getRegistration(shardId).setLink(link);
  }

  @Override
  public void onMessage(int shardId, Message message) {
    getRegistration(shardId).acceptMessage(requireNonNull(links.get(shardId)), message);
  }

  @Override
  public void onLinkClosed(int shardId) {
    links.remove(shardId);
    getRegistration(shardId).setLink(null);
  }
}
