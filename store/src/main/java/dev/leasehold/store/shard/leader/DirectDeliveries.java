package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.store.shard.state.InboxMessage;
import dev.leasehold.store.shard.state.MessageTable;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Delivers the usual message without an {@link ObjectQueue}: a small one, to an active object that
 * has nothing else waiting. It is then tracked by a counter in its target alone, which saves the
 * sequencer two allocations and their cache misses.
 *
 * <p>Before anything that needs a queue's list, such as a redelivery, {@link #moveToQueues}
 * converts all of these messages. Each is older than the inputs of any queue that its target has
 * got since.
 */
final class DirectDeliveries implements InboxMessage.Attachment {
  private static final int MAX_COUNT_PER_OBJECT = 16;
  private static final int MAX_CONTENT_BYTES = 4 << 10;

  private final LeaderTerm term;

  /** In delivery order. Messages that were consumed since the last compaction are still listed. */
  private final List<InboxMessage> deliveredMessages = new ArrayList<>();

  private long count;

  DirectDeliveries(LeaderTerm term) {
    this.term = term;
  }

  /** Returns false, and does nothing, if the message needs a queue. */
  boolean tryDeliver(InboxMessage message, StoredObject target) {
    if (target.getAttachmentIndex() != 0
        || target.directMessageCount >= MAX_COUNT_PER_OBJECT
        || message.contentLength > MAX_CONTENT_BYTES
        || !target.hasAnyFlag(ObjectFlags.EXISTS)
        || term.state.messages.hasBacklog()) {
      return false;
    }
    WorkerSession session = term.queues.findSession(target);
    if (session == null || !session.hasRoom(WorkerSession.Priority.BULK)) {
      return false;
    }
    count++;
    deliveredMessages.add(message);
    target.directMessageCount++;
    message.attachment = this;
    QueuedMessage.deliverMessage(message, session, target.getEpoch());
    return true;
  }

  boolean contains(InboxMessage message) {
    return equals(message.attachment);
  }

  void removeMessage(InboxMessage message) {
    StoredObject target = forgetMessage(message);
    requireNonNull(term.queues.findSession(target))
        .releaseDelivery(MessageTable.MESSAGE_OVERHEAD_BYTES + message.contentLength);
    if (deliveredMessages.size() > 2 * count) {
      deliveredMessages.removeIf(delivered -> !contains(delivered));
    }
  }

  /** Takes constant time per converted message, whatever the size of the shard's backlog. */
  void moveToQueues() {
    for (InboxMessage message : deliveredMessages.reversed()) {
      if (contains(message)) {
        QueuedMessage queued = new QueuedMessage(message);
        term.queues.getQueue(forgetMessage(message)).addDeliveredFirst(queued);
        message.attachment = queued;
      }
    }
    deliveredMessages.clear();
  }

  /** Lists the messages, oldest first. */
  List<InboxMessage> listMessages() {
    if (count == 0) {
      return List.of();
    }
    return Stream.concat(
            term.state.messages.listRecentMessages().stream(),
            term.proposer.streamUncommittedMessages())
        .filter(this::contains)
        .toList();
  }

  @Override
  public int readCacheLines() {
    return 0;
  }

  private StoredObject forgetMessage(InboxMessage message) {
    StoredObject target = requireNonNull(term.state.objects.getCached(message));
    target.directMessageCount--;
    count--;
    message.attachment = null;
    return target;
  }
}
