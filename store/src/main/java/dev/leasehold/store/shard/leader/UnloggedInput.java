package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.store.shard.state.StoredObject;
import org.jspecify.annotations.Nullable;

/**
 * An input that exists only in this leader's memory, and that executors name by its delivery ID.
 */
abstract class UnloggedInput extends QueuedInput {
  final long deliveryId;

  /** Each delivery starts the handler again. */
  int deliveryCount;

  UnloggedInput(long deliveryId) {
    this.deliveryId = deliveryId;
  }

  /** Returns the attached session that has this input. */
  final @Nullable WorkerSession findSession() {
    return queue != null && isDelivered ? queue.getSession() : null;
  }

  /** Returns whether an output of {@code session} under {@code epoch} is of the latest delivery. */
  final boolean isDeliveredTo(WorkerSession session, long epoch) {
    return session.equals(findSession()) && getObject().getEpoch() == epoch;
  }

  /** Requires that the input is queued. */
  final StoredObject getObject() {
    return requireNonNull(queue).object;
  }

  /**
   * Asks the executor, if any, to reject this input. It stays in the delivery window until then.
   */
  final void sendWithdrawal() {
    WorkerSession session = findSession();
    if (session != null) {
      Delivery withdrawal =
          new Delivery.Withdrawal(getObject().id, getObject().getEpoch(), deliveryId);
      session.addDelivery(() -> withdrawal, 0);
    }
  }
}
