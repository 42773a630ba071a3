package dev.leasehold.worker.lease;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.Frame;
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
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Renews the leases of a process's executors and gateway, with one message per shard, and shows the
 * replicas of those shards and of the control group that the process reaches them. It has a loop
 * and connections of its own, so neither a long turn nor a large batch delays a renewal. Its loop
 * and the executors' loops must share one monotonic clock.
 *
 * <p>Renewals are a thin stream, in which TCP repeats a lost packet only after a timeout that
 * doubles. While one is unanswered, the following ones are also sent on a second connection. A
 * lease counts from its renewal's send time, so neither the path nor the order of replies matters.
 */
public final class LeaseRenewer implements AutoCloseable, HeapUsage.PauseListener {
  /** Allows for a difference in clock rate between this worker and the shard leader. */
  private static final int MARGIN_DIVISOR = 20;

  /**
   * A worker that hears nothing runs nothing, so it must not keep its registration alive. A link
   * loses no message, so further renewals would not be answered sooner.
   */
  private static final int MAX_UNANSWERED_RENEWALS = 2;

  private final String nodeName;
  private final NodeRole role;
  private final @Nullable String zone;
  private final ClusterRouter router;
  private final ClusterRouter fallbackRouter;
  private final EventLoop loop;
  private final Map<Integer, Link> links = new HashMap<>();

  /** The open links of {@link #fallbackRouter}. */
  private final Map<Integer, FallbackLink> fallbackLinks = new HashMap<>();

  private final Map<Integer, List<RegistrationLease>> leasesByShard = new TreeMap<>();
  private final ClusterClock clock = new ClusterClock();

  private long durationNanos = WorkerMessage.MIN_LEASE_NANOS;

  /** A maximum of recent round trips, which decays by a sixteenth with each renewal. */
  private long roundTripNanos;

  private long pingNanos;

  /** Null stands for all. */
  private @Nullable List<Integer> pingedShardIds;

  private @Nullable Pause pause;
  private volatile boolean isClosed;
  private volatile IntSupplier stallMeter = () -> 0;

  /** {@code confirmation} completes once {@code pendingShardIds} is empty. */
  private record Pause(
      long announcementNanos,
      long durationNanos,
      Set<Integer> pendingShardIds,
      CompletableFuture<Boolean> confirmation) {}

  private static final class FallbackLink {
    final Link link;

    /** Limits the link to one renewal, for the reason of {@link #MAX_UNANSWERED_RENEWALS}. */
    boolean isAwaitingReply;

    /** Whether a pause was announced since the last probe. */
    boolean hasPaused;

    FallbackLink(Link link) {
      this.link = link;
    }
  }

  /**
   * Takes over both routers, which must share one loop and not have been started.
   *
   * @param fallbackRouter has connections of its own, to the store's threads for data
   */
  public LeaseRenewer(
      String nodeName,
      NodeRole role,
      @Nullable String zone,
      ClusterRouter router,
      ClusterRouter fallbackRouter) {
    this.fallbackRouter = fallbackRouter;
    this.nodeName = nodeName;
    this.role = role;
    this.zone = zone;
    this.router = router;
    this.loop = router.getLoop();
    pingNanos = loop.getNanoTime();
  }

  public void start() {
    selectShards();
    router.start(_ -> new LeaderListener());
    fallbackRouter.start(_ -> new FallbackListener());
    loop.execute(this::renewLeases);
  }

  /** Sets the source of {@link WorkerMessage.ProbeReply#stallPermille}. */
  public void setStallMeter(IntSupplier getStallPermille) {
    stallMeter = getStallPermille;
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Returns the Unix time, corrected by the store's clocks. Callable from any thread. */
  public long getTimeMillis() {
    return clock.correctTime(loop.getTimeMillis(), loop.getNanoTime());
  }

  boolean isClosed() {
    return isClosed;
  }

  ClusterRouter getRouter() {
    return router;
  }

  String getNodeName() {
    return nodeName;
  }

  NodeRole getRole() {
    return role;
  }

  /** Sets the shards whose leaders should stay within this process's reach; by default, all. */
  void setPingedShards(Set<Integer> shardIds) {
    pingedShardIds = List.copyOf(shardIds);
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Begins to renew {@code lease}. Callable from any thread. */
  public void addLease(RegistrationLease lease) {
    loop.execute(
        () -> {
          if (!leasesByShard.containsKey(lease.getShardId())) {
            leasesByShard.put(lease.getShardId(), new ArrayList<>());
            selectShards();
          }
          getLeases(lease.getShardId()).add(lease);
          sendRenewal(lease.getShardId(), List.of(lease), /* isAnnouncing= */ false);
        });
  }

  /** Invalidates {@code lease} and stops renewing it. Callable from any thread. */
  public void removeLease(RegistrationLease lease) {
    loop.execute(
        () -> {
          List<RegistrationLease> leases = leasesByShard.get(lease.getShardId());
          if (leases != null && leases.remove(lease) && leases.isEmpty()) {
            leasesByShard.remove(lease.getShardId());
            selectShards();
          }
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
          fallbackLinks.values().forEach(fallback -> fallback.hasPaused = true);
          renewShards(/* isAnnouncing= */ true);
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
    fallbackRouter.close();
  }

  private List<RegistrationLease> getLeases(int shardId) {
    return leasesByShard.getOrDefault(shardId, List.of());
  }

  private void selectShards() {
    Set<Integer> groupIds = new HashSet<>(leasesByShard.keySet());
    fallbackRouter.selectGroups(groupIds);
    groupIds.add(Frame.CONTROL_GROUP_ID);
    router.selectGroups(groupIds);
  }

  private void renewLeases() {
    if (isClosed) {
      return;
    }
    renewShards(/* isAnnouncing= */ false);
    long intervalNanos = durationNanos / WorkerMessage.RENEWALS_PER_LEASE;
    // A ping shares the packet of a renewal, and so costs a leader none.
    if (loop.getNanoTime() + intervalNanos - pingNanos > LinkMessage.Ping.MAX_INTERVAL_NANOS) {
      pingNanos = loop.getNanoTime();
      ShardMap shardMap = router.findShardMap();
      router.pingStores(
          nodeName,
          role,
          zone,
          requireNonNullElse(
              pingedShardIds, shardMap == null ? List.of() : shardMap.getShardIds()));
    }
    loop.schedule(intervalNanos, this::renewLeases);
  }

  private void renewShards(boolean isAnnouncing) {
    leasesByShard.forEach(
        (shardId, leases) -> {
          boolean isUnanswered =
              !links.containsKey(shardId)
                  || leases.stream().anyMatch(lease -> lease.unansweredRenewalCount > 0);
          sendRenewal(shardId, leases, isAnnouncing);
          if (isUnanswered) {
            sendFallback(shardId, leases);
          }
        });
  }

  private void sendFallback(int shardId, List<RegistrationLease> leases) {
    FallbackLink fallback = fallbackLinks.get(shardId);
    List<RegistrationLease> renewable =
        leases.stream().filter(lease -> !lease.isExecutorStalled(loop.getNanoTime())).toList();
    if (fallback != null && !fallback.isAwaitingReply && !renewable.isEmpty()) {
      fallback.isAwaitingReply = true;
      fallback.link.send(new WorkerMessage.FallbackRenew(createRenewal(renewable)));
    }
  }

  private void sendRenewal(int shardId, List<RegistrationLease> leases, boolean isAnnouncing) {
    Link link = links.get(shardId);
    if (link == null) {
      return;
    }
    List<RegistrationLease> renewable = new ArrayList<>();
    for (RegistrationLease lease : leases) {
      // A pause does not wait for the leader's answers, so neither may its announcement.
      if ((isAnnouncing || lease.unansweredRenewalCount < MAX_UNANSWERED_RENEWALS)
          && !lease.isExecutorStalled(loop.getNanoTime())) {
        lease.unansweredRenewalCount =
            Math.min(MAX_UNANSWERED_RENEWALS, lease.unansweredRenewalCount + 1);
        renewable.add(lease);
      }
    }
    if (!renewable.isEmpty()) {
      link.send(createRenewal(renewable));
    }
  }

  private WorkerMessage.Renew createRenewal(List<RegistrationLease> leases) {
    return new WorkerMessage.Renew(
        loop.getNanoTime(),
        WorkerMessage.RENEWALS_PER_LEASE * roundTripNanos,
        pause == null ? 0 : pause.durationNanos(),
        leases.stream()
            .map(
                lease ->
                    new WorkerMessage.ExecutorLoad(
                        lease.getRegistrationId(), lease.getLoadPermille()))
            .toList());
  }

  private List<RegistrationLease> listRenewed(int shardId, WorkerMessage.Renewed renewed) {
    return getLeases(shardId).stream()
        .filter(lease -> renewed.registrationIds().contains(lease.getRegistrationId()))
        .toList();
  }

  /** Counts from the send time, so a late reply cannot extend the lease. */
  private static long computeDeadline(WorkerMessage.Renewed renewed) {
    long durationNanos = renewed.durationNanos();
    return renewed.sendTimeNanos() + durationNanos - durationNanos / MARGIN_DIVISOR;
  }

  /** Sends the renewals that {@link #MAX_UNANSWERED_RENEWALS} has withheld. */
  private void resumeRenewals(int shardId, WorkerMessage.Renewed renewed) {
    List<RegistrationLease> withheld = new ArrayList<>();
    for (RegistrationLease lease : listRenewed(shardId, renewed)) {
      if (lease.unansweredRenewalCount == MAX_UNANSWERED_RENEWALS) {
        withheld.add(lease);
      }
      lease.unansweredRenewalCount = 0;
    }
    sendRenewal(shardId, withheld, /* isAnnouncing= */ false);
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
            WorkerMessage.TOLERATED_SILENCE_NANOS);
    listRenewed(shardId, renewed).forEach(lease -> lease.extendDeadline(computeDeadline(renewed)));
    if (pause != null
        && renewed.sendTimeNanos() - pause.announcementNanos() >= 0
        && pause.pendingShardIds().remove(shardId)
        && pause.pendingShardIds().isEmpty()) {
      pause.confirmation().complete(true);
    }
  }

  private void answerProbe(int shardId, FallbackLink fallback) {
    long nowNanos = loop.getNanoTime();
    boolean hasLease =
        getLeases(shardId).stream()
            .anyMatch(
                lease -> lease.wasValidWithin(WorkerMessage.TOLERATED_SILENCE_NANOS, nowNanos));
    fallback.link.send(
        new WorkerMessage.ProbeReply(hasLease, fallback.hasPaused, stallMeter.getAsInt()));
    fallback.hasPaused = pause != null;
  }

  private final class FallbackListener implements Link.Listener {
    @Override
    public void onLinkOpened(int shardId, Link link) {
      fallbackLinks.put(shardId, new FallbackLink(link));
      if (role == NodeRole.WORKER) {
        link.send(new WorkerMessage.OfferProbes(nodeName, zone));
      }
    }

    @Override
    public void onMessage(int shardId, Message message) {
      if (message instanceof WorkerMessage.Renewed renewed) {
        requireNonNull(fallbackLinks.get(shardId)).isAwaitingReply = false;
        // The second connection's round trip must not lengthen leases that do not depend on it.
        if (listRenewed(shardId, renewed).stream()
            .anyMatch(lease -> lease.isExtendedBy(computeDeadline(renewed)))) {
          extendLeases(shardId, renewed);
        }
      } else if (message instanceof WorkerMessage.Probe) {
        answerProbe(shardId, requireNonNull(fallbackLinks.get(shardId)));
      }
    }

    @Override
    public void onLinkClosed(int shardId) {
      fallbackLinks.remove(shardId);
    }
  }

  private final class LeaderListener implements Link.Listener {
    @Override
    public void onLinkOpened(int shardId, Link link) {
      links.put(shardId, link);
      getLeases(shardId).forEach(lease -> lease.unansweredRenewalCount = 0);
      sendRenewal(shardId, getLeases(shardId), /* isAnnouncing= */ false);
    }

    @Override
    public void onMessage(int shardId, Message message) {
      if (message instanceof WorkerMessage.Renewed renewed) {
        extendLeases(shardId, renewed);
        resumeRenewals(shardId, renewed);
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
