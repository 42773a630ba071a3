package dev.leasehold.benchmark.store;

import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Renews the registrations of one synthetic worker, on connections that carry no data. */
final class SyntheticRenewer implements Link.Listener {
  private final ClusterRouter router;
  private final Map<Integer, Link> linksByShard = new HashMap<>();
  private final Map<Integer, Long> registrationIdsByShard = new HashMap<>();
  private final CompletableFuture<Boolean> isConnected = new CompletableFuture<>();
  private long leaseNanos = WorkerMessage.MIN_LEASE_NANOS;

  SyntheticRenewer(ClusterRouter router) {
    this.router = router;
  }

  /** The result completes with true once a link is open. */
  CompletableFuture<Boolean> start() {
    router.start(_ -> this);
    router.getLoop().execute(this::renewLeases);
    return isConnected;
  }

  /** Callable from any thread. */
  void addRegistration(int shardId, long registrationId) {
    router.getLoop().execute(() -> registrationIdsByShard.put(shardId, registrationId));
  }

  @Override
  public void onLinkOpened(int shardId, Link link) {
    linksByShard.put(shardId, link);
    isConnected.complete(true);
  }

  @Override
  public void onMessage(int shardId, Message message) {
    if (message instanceof WorkerMessage.Renewed renewed) {
      leaseNanos = renewed.durationNanos();
    }
  }

  @Override
  public void onLinkClosed(int shardId) {
    linksByShard.remove(shardId);
  }

  private void renewLeases() {
    registrationIdsByShard.forEach(
        (shardId, registrationId) -> {
          Link link = linksByShard.get(shardId);
          if (link != null) {
            link.send(
                new WorkerMessage.Renew(
                    System.nanoTime(),
                    /* requestedNanos= */ 0,
                    /* pauseNanos= */ 0,
                    List.of(
                        new WorkerMessage.ExecutorLoad(registrationId, /* loadPermille= */ 0))));
          }
        });
    router.getLoop().schedule(leaseNanos / WorkerMessage.RENEWALS_PER_LEASE, this::renewLeases);
  }
}
