package dev.leasehold.worker.lease;

import static java.util.Objects.requireNonNullElse;

import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.ShardLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The failure detector of a gateway, whether or not its process has executors. It holds a lease
 * without a registration for each selected shard, which shares the renewals of the executors'.
 *
 * <p>A worker's gateway selects all shards only while it has clients. Otherwise every leader would
 * be connected to every worker. Public methods are callable from any thread.
 */
public final class GatewayLinks implements ShardLinks {
  private static final long IDLE_CHECK_INTERVAL_NANOS = 3 * USE_INTERVAL_NANOS;

  private final LeaseRenewer renewer;
  private final EventLoop loop;
  private final AtomicReferenceArray<@Nullable RegistrationLease> leases =
      new AtomicReferenceArray<>(Frame.MAX_SHARD_COUNT);
  private final List<ClusterRouter> routers = new ArrayList<>();

  /** Null until the first map has arrived. */
  private volatile @Nullable Set<Integer> allShardIds;

  /** Selected also without clients. */
  private volatile IntPredicate permanentShards;

  // Written under this object's lock.
  private volatile boolean isInUse;
  private volatile boolean hasUseSinceCheck;

  /** Call it before {@link LeaseRenewer#start}. */
  public GatewayLinks(LeaseRenewer renewer) {
    this.renewer = renewer;
    loop = renewer.getLoop();
    permanentShards = _ -> renewer.getRole() == NodeRole.GATEWAY;
    renewer
        .getRouter()
        .watchShardMap(
            shardMap -> {
              allShardIds = Set.copyOf(shardMap.getShardIds());
              updateSelection();
            });
  }

  /** Makes the router of a forwarder, which has not been started, follow the selection. */
  public void addRouter(ClusterRouter router) {
    router.selectGroups(Set.of());
    loop.execute(
        () -> {
          routers.add(router);
          updateSelection();
        });
  }

  @Override
  public boolean isConfirmed(int shardId) {
    RegistrationLease lease = leases.get(shardId);
    return lease != null && lease.isValid(loop.getNanoTime());
  }

  @Override
  public boolean isSelected(int shardId) {
    Set<Integer> shardIds = allShardIds;
    return (isInUse || permanentShards.test(shardId))
        && (shardIds == null || shardIds.contains(shardId));
  }

  @Override
  public void recordUse() {
    if (!hasUseSinceCheck) {
      recordFirstUse();
    }
  }

  /** Runs on the lease loop. */
  void setPermanentShards(Set<Integer> shardIds) {
    permanentShards = shardIds::contains;
    updateSelection();
  }

  private synchronized void recordFirstUse() {
    hasUseSinceCheck = true;
    if (!isInUse) {
      isInUse = true;
      loop.execute(this::updateSelection);
      loop.schedule(IDLE_CHECK_INTERVAL_NANOS, this::checkUse);
    }
  }

  private synchronized void checkUse() {
    isInUse = hasUseSinceCheck;
    hasUseSinceCheck = false;
    if (isInUse) {
      loop.schedule(IDLE_CHECK_INTERVAL_NANOS, this::checkUse);
    } else {
      loop.execute(this::updateSelection);
    }
  }

  private void updateSelection() {
    Set<Integer> selected =
        requireNonNullElse(allShardIds, Set.<Integer>of()).stream()
            .filter(this::isSelected)
            .collect(Collectors.toSet());
    for (int shardId = 0; shardId < leases.length(); shardId++) {
      RegistrationLease lease = leases.get(shardId);
      if (lease == null && selected.contains(shardId)) {
        lease =
            new RegistrationLease(
                shardId, WorkerMessage.LINK_LEASE_ID, loop.getNanoTime(), () -> {});
        leases.set(shardId, lease);
        renewer.addLease(lease);
      } else if (lease != null && !selected.contains(shardId)) {
        leases.set(shardId, null);
        renewer.removeLease(lease);
      }
    }
    routers.forEach(router -> router.getLoop().execute(() -> router.selectGroups(selected)));
  }
}
