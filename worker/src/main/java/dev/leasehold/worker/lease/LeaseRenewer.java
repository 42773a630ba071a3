package dev.leasehold.worker.lease;

import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Renews the leases of all executors of a process. It has a loop and connections of its own, so
 * neither a long turn nor a large batch delays a renewal. Its loop and the executors' loops must
 * share one monotonic clock.
 */
public final class LeaseRenewer implements AutoCloseable {
  /** Allows for a difference in clock rate between this worker and the shard leader. */
  private static final int MARGIN_DIVISOR = 20;

  /**
   * A worker that hears nothing runs nothing, so it must not keep its registration alive. A link
   * loses no message, so further renewals would not be answered sooner.
   */
  private static final int MAX_UNANSWERED_RENEWALS = 2;

  private final ClusterRouter router;
  private final EventLoop loop;
  private final Map<Integer, Link> links = new HashMap<>();
  private final Map<Integer, List<RegistrationLease>> leasesByShard = new TreeMap<>();
  private final ClusterClock clock = new ClusterClock();
  private long durationNanos = WorkerMessage.MIN_LEASE_NANOS;

  /** A maximum of recent round trips, which decays by a sixteenth with each renewal. */
  private long roundTripNanos;

  private volatile boolean isClosed;

  /** Takes over {@code router}, which must not have been started. */
  public LeaseRenewer(ClusterRouter router) {
    this.router = router;
    this.loop = router.getLoop();
  }

  public void start() {
    router.start(_ -> new LeaderListener());
    loop.execute(this::renewLeases);
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Begins to renew {@code lease}. Callable from any thread. */
  public void addLease(RegistrationLease lease) {
    loop.execute(
        () -> {
          getLeases(lease.getShardId()).add(lease);
          sendRenewal(lease);
        });
  }

  /** Invalidates {@code lease} and stops renewing it. Callable from any thread. */
  public void removeLease(RegistrationLease lease) {
    loop.execute(
        () -> {
          getLeases(lease.getShardId()).remove(lease);
          lease.expireAt(loop.getNanoTime());
        });
  }

  @Override
  public void close() {
    isClosed = true;
    router.close();
  }

  private List<RegistrationLease> getLeases(int shardId) {
    return leasesByShard.computeIfAbsent(shardId, _ -> new ArrayList<>());
  }

  private void renewLeases() {
    if (!isClosed) {
      leasesByShard.values().forEach(leases -> leases.forEach(this::sendRenewal));
      loop.schedule(durationNanos / WorkerMessage.RENEWALS_PER_LEASE, this::renewLeases);
    }
  }

  private void sendRenewal(RegistrationLease lease) {
    Link link = links.get(lease.getShardId());
    if (link != null && lease.unansweredRenewalCount < MAX_UNANSWERED_RENEWALS) {
      lease.unansweredRenewalCount++;
      link.send(
          new WorkerMessage.Renew(
              lease.getRegistrationId(),
              loop.getNanoTime(),
              WorkerMessage.RENEWALS_PER_LEASE * roundTripNanos,
              lease.getLoadPermille()));
    }
  }

  private final class LeaderListener implements Link.Listener {
    @Override
    public void onLinkOpened(int shardId, Link link) {
      links.put(shardId, link);
      for (RegistrationLease lease : getLeases(shardId)) {
        lease.unansweredRenewalCount = 0;
        sendRenewal(lease);
      }
    }

    @Override
    public void onMessage(int shardId, Message message) {
      for (RegistrationLease lease : getLeases(shardId)) {
        if (message instanceof WorkerMessage.Renewed renewed
            && renewed.registrationId() == lease.getRegistrationId()) {
          clock.addSample(renewed.storeTimeMillis(), loop.getNanoTime());
          durationNanos = renewed.durationNanos();
          roundTripNanos =
              Math.clamp(
                  loop.getNanoTime() - renewed.sendTimeNanos(),
                  roundTripNanos * 15 / 16,
                  WorkerMessage.MIN_LEASE_NANOS);
          // Counted from the send time, so a late reply cannot extend the lease.
          lease.extendDeadline(
              renewed.sendTimeNanos() + durationNanos - durationNanos / MARGIN_DIVISOR);
          boolean wasWithheld = lease.unansweredRenewalCount == MAX_UNANSWERED_RENEWALS;
          lease.unansweredRenewalCount = 0;
          if (wasWithheld) {
            sendRenewal(lease);
          }
        } else if (message instanceof WorkerMessage.Expired expired
            && expired.registrationId() == lease.getRegistrationId()) {
          removeLease(lease);
        }
      }
    }

    @Override
    public void onLinkClosed(int shardId) {
      links.remove(shardId);
    }
  }
}
