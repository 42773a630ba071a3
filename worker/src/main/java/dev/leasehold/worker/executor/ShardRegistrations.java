package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ReplicaMessage;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import dev.leasehold.worker.lease.RegistrationLease;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An executor's registrations with the shards that its worker serves. It leaves a shard by draining
 * that registration. The methods that only read are callable from any thread.
 */
final class ShardRegistrations implements Link.Listener {
  private static final long DRAIN_INTERVAL_NANOS = 20_000_000L;

  /**
   * A drain spreads its moves over at most 8 s, so that the shards see which executors become busy
   * before most objects are placed. In a rolling restart, one of the receivers is a cold JVM.
   */
  private static final int DRAIN_ROUND_COUNT = 400;

  /**
   * A drain is complete after this many rounds without objects, because a grant may be in flight.
   */
  private static final int DRAIN_EMPTY_ROUND_COUNT = 8;

  private static final class Drain {
    int remainingRoundCount = DRAIN_ROUND_COUNT;
    int emptyRoundCount;

    boolean isComplete() {
      return emptyRoundCount == DRAIN_EMPTY_ROUND_COUNT;
    }
  }

  private final ClusterRouter router;
  private final TurnClock clock;
  private final IntFunction<ShardRegistration> factory;

  /** Keeps those of former shards, whose replicas may still answer a request for logs. */
  private final @Nullable ShardRegistration[] registrationsByShard =
      new ShardRegistration[Frame.MAX_SHARD_COUNT];

  private final Map<ShardRegistration, Drain> drains = new LinkedHashMap<>();
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();

  /** Those of the served shards, and those that are being left. */
  private volatile List<ShardRegistration> current = List.of();

  private volatile Set<Integer> servedShardIds = Set.of();
  private volatile boolean isClosed;
  private boolean isDraining;
  private boolean isRoundScheduled;

  ShardRegistrations(
      ClusterRouter router, TurnClock clock, IntFunction<ShardRegistration> factory) {
    this.router = router;
    this.clock = clock;
    this.factory = factory;
    router.selectGroups(Set.of());
  }

  List<ShardRegistration> listCurrent() {
    return current;
  }

  /** Returns whether there is a served shard, and each has a lease that matches {@code filter}. */
  boolean hasAllLeases(Predicate<RegistrationLease> filter) {
    Set<Integer> served = servedShardIds;
    return !served.isEmpty() && served.stream().allMatch(shardId -> hasLease(shardId, filter));
  }

  boolean hasLease(int shardId, Predicate<RegistrationLease> filter) {
    return current.stream()
        .filter(registration -> registration.getShardId() == shardId)
        .map(ShardRegistration::getLease)
        .anyMatch(lease -> lease != null && filter.test(lease));
  }

  void serveShards(Set<Integer> shardIds) {
    if (!isDraining) {
      servedShardIds = shardIds;
      updateRegistrations();
    }
  }

  /** Drains every registration, and joins no further shard. */
  CompletableFuture<Boolean> drainAll() {
    isDraining = true;
    updateRegistrations();
    scheduleRound();
    return drained;
  }

  void close() {
    isClosed = true;
  }

  /** A registration that is being left finishes its drain, also if its shard is served again. */
  private void updateRegistrations() {
    List<ShardRegistration> updated = new ArrayList<>();
    for (int shardId = 0; shardId < registrationsByShard.length; shardId++) {
      ShardRegistration registration = registrationsByShard[shardId];
      boolean isServed = servedShardIds.contains(shardId);
      if (registration == null && isServed) {
        registration = factory.apply(shardId);
        registrationsByShard[shardId] = registration;
      }
      if (registration != null && (isServed || current.contains(registration))) {
        updated.add(registration);
        if (isDraining || !isServed) {
          drains.putIfAbsent(registration, new Drain());
          registration.beginDrain();
          scheduleRound();
        }
      }
    }
    setCurrent(updated);
  }

  private void setCurrent(List<ShardRegistration> registrations) {
    current = List.copyOf(registrations);
    router.selectGroups(
        registrations.stream().map(ShardRegistration::getShardId).collect(Collectors.toSet()));
  }

  private void scheduleRound() {
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      router.getLoop().schedule(DRAIN_INTERVAL_NANOS, this::runDrainRound);
    }
  }

  private void runDrainRound() {
    isRoundScheduled = false;
    if (isClosed) {
      return;
    }
    clock.refresh();
    drains.forEach(ShardRegistrations::continueDrain);
    List<ShardRegistration> completed =
        drains.entrySet().stream()
            .filter(drain -> drain.getValue().isComplete())
            .map(Map.Entry::getKey)
            .toList();
    if (isDraining && completed.size() == drains.size()) {
      drained.complete(true);
    } else if (!isDraining && !completed.isEmpty()) {
      completed.forEach(ShardRegistration::leaveShard);
      completed.forEach(drains::remove);
      setCurrent(
          current.stream().filter(registration -> !completed.contains(registration)).toList());
      updateRegistrations();
    }
    if (!drains.isEmpty()) {
      scheduleRound();
    }
  }

  private static void continueDrain(ShardRegistration registration, Drain drain) {
    registration.requestMoves(
        Math.ceilDiv(registration.getActivations().size(), drain.remainingRoundCount));
    drain.remainingRoundCount = Math.max(1, drain.remainingRoundCount - 1);
    drain.emptyRoundCount =
        registration.isDrained() ? Math.min(drain.emptyRoundCount + 1, DRAIN_EMPTY_ROUND_COUNT) : 0;
  }

  private ShardRegistration getRegistration(int shardId) {
    return requireNonNull(registrationsByShard[shardId]);
  }

  @Override
  public void onLinkOpened(int shardId, Link link) {
    getRegistration(shardId).onLinkOpened(link);
  }

  @Override
  public void onMessage(int shardId, Message message) {
    if (!isClosed) {
      clock.refresh();
      getRegistration(shardId).onMessage(message);
    }
  }

  @Override
  public void onLinkClosed(int shardId) {
    getRegistration(shardId).onLinkClosed();
  }

  @Override
  public void onReplicaMessage(int shardId, ReplicaMessage message) {
    if (!isClosed) {
      clock.refresh();
      getRegistration(shardId).getLogFetcher().onMessage(message);
    }
  }

  @Override
  public void onStoresChanged() {
    for (ShardRegistration registration : registrationsByShard) {
      if (registration != null) {
        registration.getLogFetcher().onStoresChanged();
      }
    }
  }
}
