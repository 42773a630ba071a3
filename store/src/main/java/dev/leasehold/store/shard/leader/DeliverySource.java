package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;

/** Creates a delivery on a socket thread, so it reads only what never changes. */
interface DeliverySource {
  Delivery createDelivery(long epoch);
}
