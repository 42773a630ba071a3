package dev.leasehold.worker.lease;

import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.script.limits.HeapUsage;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Renews the leases of all executors of a process, with one message per shard, and shows every
 * store node that the worker reaches it. It has a loop and connections of its own, so neither a
 * long turn nor a large batch delays a renewal. Its loop and the executors' loops must share one
 * monotonic clock.
 */
public final class LeaseRenewer implements AutoCloseable, HeapUsage.PauseListener {
  /** Allows for a difference in clock rate between this worker and the shard leader. */
  private static final int MARGIN_DIVISOR = 20;

  /**
   * A worker that hears nothing runs nothing, so it must not keep its registration alive. A link
   * loses no message, so further renewals would not be answered sooner.
   */
  private static final int MAX_UNANSWERED_RENEWALS = 2;

  private final String workerName;
  private final ClusterRouter router;
  private final EventLoop loop;
  private final Map<Integer, Link> links = new HashMap<>();
  private final Map<Integer, List<RegistrationLease>> leasesByShard = new TreeMap<>();
  private final ClusterClock clock = new ClusterClock();
  private long durationNanos = WorkerMessage.MIN_LEASE_NANOS;

  /** A maximum of recent round trips, which decays by a sixteenth with each renewal. */
  private long roundTripNanos;

  private long pingNanos;
  private @Nullable Pause pause;
  private volatile boolean isClosed;

  /** {@code confirmation} completes once {@code pendingShardIds} is empty. */
  private record Pause(
      long announcementNanos,
      long durationNanos,
      Set<Integer> pendingShardIds,
      CompletableFuture<Boolean> confirmation) {}

  /** Takes over {@code router}, which must not have been started. */
  public LeaseRenewer(String workerName, ClusterRouter router) {
    this.workerName = workerName;
    this.router = router;
    this.loop = router.getLoop();
    pingNanos = loop.getNanoTime();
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
          sendRenewal(lease.getShardId(), List.of(lease));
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

  /**
   * Asks the leaders to tolerate a further silence of {@code pauseNanos}, until {@link #endPause}.
   * The result completes once all that are connected have answered. Callable from any thread.
   */
  @Override
  public CompletableFuture<?> announcePause(long pauseNanos) {
    CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
    loop.execute(
        () -> {
          pause =
              new Pause(
                  loop.getNanoTime(), pauseNanos, new HashSet<>(links.keySet()), confirmation);
          leasesByShard.forEach(this::sendRenewal);
        });
    return confirmation;
  }

  /** Callable from any thread. */
  @Override
  public void endPause() {
    loop.execute(() -> pause = null);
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
    if (isClosed) {
      return;
    }
    leasesByShard.forEach(this::sendRenewal);
    long intervalNanos = durationNanos / WorkerMessage.RENEWALS_PER_LEASE;
    // A ping shares the packet of a renewal, and so costs a leader none.
    if (loop.getNanoTime() + intervalNanos - pingNanos > LinkMessage.Ping.MAX_INTERVAL_NANOS) {
      pingNanos = loop.getNanoTime();
      router.pingStores(workerName);
    }
    loop.schedule(intervalNanos, this::renewLeases);
  }

  private void sendRenewal(int shardId, List<RegistrationLease> leases) {
    Link link = links.get(shardId);
    if (link == null) {
      return;
    }
    List<WorkerMessage.ExecutorLoad> executors = new ArrayList<>();
    for (RegistrationLease lease : leases) {
      if (lease.unansweredRenewalCount < MAX_UNANSWERED_RENEWALS
          && !lease.isExecutorStalled(loop.getNanoTime())) {
        lease.unansweredRenewalCount++;
        executors.add(
            new WorkerMessage.ExecutorLoad(lease.getRegistrationId(), lease.getLoadPermille()));
      }
    }
    if (!executors.isEmpty()) {
      link.send(
          new WorkerMessage.Renew(
              loop.getNanoTime(),
              WorkerMessage.RENEWALS_PER_LEASE * roundTripNanos,
              pause == null ? 0 : pause.durationNanos(),
              executors));
    }
  }

  private void extendLeases(int shardId, WorkerMessage.Renewed renewed) {
    clock.addSample(
        renewed.storeTimeMillis(),
        renewed.timeUncertaintyMillis(),
        loop.getTimeMillis(),
        loop.getNanoTime());
    durationNanos = renewed.durationNanos();
    roundTripNanos =
        Math.clamp(
            loop.getNanoTime() - renewed.sendTimeNanos(),
            roundTripNanos * 15 / 16,
            WorkerMessage.MIN_LEASE_NANOS);
    List<RegistrationLease> withheld = new ArrayList<>();
    for (RegistrationLease lease : getLeases(shardId)) {
      if (renewed.registrationIds().contains(lease.getRegistrationId())) {
        // Counted from the send time, so a late reply cannot extend the lease.
        lease.extendDeadline(
            renewed.sendTimeNanos() + durationNanos - durationNanos / MARGIN_DIVISOR);
        if (lease.unansweredRenewalCount == MAX_UNANSWERED_RENEWALS) {
          withheld.add(lease);
        }
        lease.unansweredRenewalCount = 0;
      }
    }
    sendRenewal(shardId, withheld);
    if (pause != null
        && renewed.sendTimeNanos() - pause.announcementNanos() >= 0
        && pause.pendingShardIds().remove(shardId)
        && pause.pendingShardIds().isEmpty()) {
      pause.confirmation().complete(true);
    }
  }

  private final class LeaderListener implements Link.Listener {
    @Override
    public void onLinkOpened(int shardId, Link link) {
      links.put(shardId, link);
      getLeases(shardId).forEach(lease -> lease.unansweredRenewalCount = 0);
      sendRenewal(shardId, getLeases(shardId));
    }

    @Override
    public void onMessage(int shardId, Message message) {
      if (message instanceof WorkerMessage.Renewed renewed) {
        extendLeases(shardId, renewed);
      } else if (message instanceof WorkerMessage.Expired(long registrationId)) {
        getLeases(shardId).stream()
            .filter(lease -> lease.getRegistrationId() == registrationId)
            .forEach(LeaseRenewer.this::removeLease);
      }
    }

    @Override
    public void onLinkClosed(int shardId) {
      links.remove(shardId);
    }
  }
}
