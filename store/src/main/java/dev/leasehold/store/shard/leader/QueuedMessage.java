package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.shard.state.InboxMessage;
import dev.leasehold.store.shard.state.MessageTable;
import dev.leasehold.store.shard.state.StoredMessages;
import org.jspecify.annotations.Nullable;

/** A message within the delivery window of its target. */
final class QueuedMessage extends QueuedInput implements InboxMessage.Attachment {
  final boolean isRequest;
  private final TurnInput.MessageId id;
  private final int byteCount;

  /** Null once the message is in storage. */
  private @Nullable InboxMessage message;

  QueuedMessage(InboxMessage message) {
    this(message.id, message.isRequest, message.contentLength);
    this.message = message;
  }

  /** Refers to a message in storage. */
  QueuedMessage(TurnInput.MessageId id, boolean isRequest, int contentLength) {
    this.id = id;
    this.isRequest = isRequest;
    byteCount = MessageTable.MESSAGE_OVERHEAD_BYTES + contentLength;
  }

  @Override
  public int readCacheLines() {
    return queue == null ? 0 : queue.size;
  }

  @Nullable InboxMessage getMessage() {
    return message;
  }

  boolean isStored() {
    return message == null;
  }

  void markStored() {
    message = null;
  }

  @Override
  void deliverTo(WorkerSession session, long epoch, StoredMessages stored) {
    deliverMessage(message == null ? stored.readMessage(id) : message, session, epoch);
  }

  static void deliverMessage(InboxMessage message, WorkerSession session, long epoch) {
    session.addDelivery(
        () -> new Delivery.ObjectMessage(message.toObjectId(), epoch, message.id, message.content),
        MessageTable.MESSAGE_OVERHEAD_BYTES + message.contentLength);
  }

  @Override
  int getByteCount() {
    return byteCount;
  }
}
