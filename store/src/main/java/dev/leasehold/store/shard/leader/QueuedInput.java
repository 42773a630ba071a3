package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.StoredMessages;
import org.jspecify.annotations.Nullable;

/**
 * An input that the leader delivers to each owner of its object until it is consumed or answered.
 */
abstract class QueuedInput {
  /** Null unless the input is queued. */
  @Nullable ObjectQueue queue;

  @Nullable QueuedInput previous;
  @Nullable QueuedInput next;

  /** Whether the queue's current session has it. */
  boolean isDelivered;

  /** Passes the input to {@link WorkerSession#addDelivery}. */
  abstract void deliverTo(WorkerSession session, long epoch, StoredMessages stored);

  /** Returns the approximate memory that the input takes, here or in an executor. */
  abstract int getByteCount();
}
