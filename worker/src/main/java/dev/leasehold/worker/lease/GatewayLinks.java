package dev.leasehold.worker.lease;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.ShardLinks;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The failure detector of a gateway, whether or not its process has executors. It holds a lease
 * without a registration for each shard, which shares the renewals of the executors' leases.
 */
public final class GatewayLinks implements ShardLinks {
  private final LeaseRenewer renewer;
  private final EventLoop loop;
  private final AtomicReferenceArray<@Nullable RegistrationLease> leases =
      new AtomicReferenceArray<>(Frame.MAX_SHARD_COUNT);

  public GatewayLinks(LeaseRenewer renewer) {
    this.renewer = renewer;
    loop = renewer.getLoop();
    renewer.runWhenConnected(this::addLeases);
  }

  @Override
  public boolean isConfirmed(int shardId) {
    RegistrationLease lease = leases.get(shardId);
    return lease != null && lease.isValid(loop.getNanoTime());
  }

  private void addLeases(ShardMap shardMap) {
    for (int shardId : shardMap.getShardIds()) {
      var lease =
          new RegistrationLease(shardId, WorkerMessage.LINK_LEASE_ID, loop.getNanoTime(), () -> {});
      leases.set(shardId, lease);
      renewer.addLease(lease);
    }
  }
}
