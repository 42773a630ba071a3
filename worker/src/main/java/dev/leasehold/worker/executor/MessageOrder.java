package dev.leasehold.worker.executor;

import dev.leasehold.protocol.shard.Delivery;

/**
 * Decides whether a local message would overtake an earlier one of its sender to its target.
 *
 * <p>When the leader acknowledges a batch, it has delivered every message of that batch and of
 * everything before it in the log, or has sent a {@link Delivery.BacklogNotice} for the target. A
 * grant follows the messages of the object's earlier activations in the same way. So an earlier
 * message is in the target's mailbox or consumed, unless it is in an unacknowledged batch of this
 * registration, in a reported backlog, or among the deliveries that follow the target's own grant.
 */
final class MessageOrder {
  private MessageOrder() {}

  static void recordSender(Activation sender) {
    sender.sentBatchNumber = sender.registration.getOpenBatchNumber();
  }

  /** Keeps the later messages of {@code target} behind those that {@code sender} has logged. */
  static void recordLocalDelivery(Activation sender, Activation target) {
    target.sentBatchNumber = Math.max(target.sentBatchNumber, sender.sentBatchNumber);
  }

  static void recordReceiver(Activation target) {
    target.receivedBatchNumber = target.registration.getOpenBatchNumber();
  }

  /**
   * Call this for a grant. The object's waiting messages precede the acknowledgement of any batch
   * that is sealed from now on.
   */
  static void awaitRedelivery(Activation target) {
    target.deliveredBatchNumber = target.registration.getOpenBatchNumber();
  }

  static void applyNotice(Activation target, Delivery.BacklogNotice notice) {
    target.hasBacklog = notice.hasBacklog();
  }

  /** Also returns false until batch {@code minBatchNumber} is committed. */
  static boolean keepsOrder(
      Activation sender, Activation target, ObjectMessage message, long minBatchNumber) {
    return target.mailbox.wouldRunNext(message)
        && target.registration.isCommitted(
            Math.max(
                Math.max(minBatchNumber, target.registration.getRedeliveredBatchNumber()),
                getRequiredBatchNumber(sender, target)));
  }

  /**
   * Returns the batch after whose commit no message of {@code sender} is in transit to {@code
   * target}.
   */
  static long getRequiredBatchNumber(Activation sender, Activation target) {
    return target.hasBacklog
        ? Long.MAX_VALUE
        : Math.max(
            target.deliveredBatchNumber,
            Math.min(sender.sentBatchNumber, target.receivedBatchNumber));
  }
}
