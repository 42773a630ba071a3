package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import org.jspecify.annotations.Nullable;

/** Creates a delivery on a socket thread, so it reads only what never changes. */
interface DeliverySource {
  /**
   * Returns null if the input has been consumed meanwhile.
   *
   * @throws UncheckedIOException if the input is in storage, and the replica has closed or failed
   */
  @Nullable Delivery createDelivery(long epoch);
}
