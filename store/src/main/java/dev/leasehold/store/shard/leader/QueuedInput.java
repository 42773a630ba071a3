package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import org.jspecify.annotations.Nullable;

/**
 * An input that the leader delivers to each owner of its object until it is consumed or answered.
 */
abstract class QueuedInput {
  /** Null unless the input is queued. */
  @Nullable ObjectQueue queue;

  @Nullable QueuedInput previous;
  @Nullable QueuedInput next;

  abstract Delivery toDelivery(String objectId, long epoch);

  abstract int getPayloadLength();
}
