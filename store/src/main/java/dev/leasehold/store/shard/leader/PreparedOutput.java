package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.UnloggedOutput;
import dev.leasehold.store.shard.state.ObjectKeys;

/**
 * An executor's unlogged output. {@code index} is the position in {@code targets} of the object of
 * this shard that a query calls, or -1.
 */
record PreparedOutput(UnloggedOutput output, long deliveryId, ObjectKeys targets, int index) {}
