package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.shard.state.InboxMessage;
import dev.leasehold.store.shard.state.MessageMap;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.StoredMessages;
import dev.leasehold.store.shard.state.StoredObject;
import org.jspecify.annotations.Nullable;

/** Queues each message at its target, from its append until its consumption is committed. */
final class MessageRouter {
  private final ObjectTable objects;
  private final StoredMessages stored;
  private final ObjectQueues queues;
  private final DirectDeliveries directDeliveries;
  private final Placement placement;
  private final Backpressure backpressure;

  /** The stored messages in delivery windows. Others are found by their attachment. */
  private final MessageMap<QueuedMessage> storedInWindows = new MessageMap<>();

  MessageRouter(LeaderTerm term, Placement placement, Backpressure backpressure) {
    objects = term.state.objects;
    stored = term.state.messages.stored;
    queues = term.queues;
    directDeliveries = term.directDeliveries;
    this.placement = placement;
    this.backpressure = backpressure;
    queues.setRefillAction(this::refillWindows);
    for (String objectId : stored.listTargets()) {
      ObjectQueue queue = queues.getQueue(objects.load(objectId));
      queue.getBacklog(false).markStored();
      queue.getBacklog(true).markStored();
      refillWindows(queue);
    }
    for (InboxMessage message : term.state.messages.listRecentMessages()) {
      // This replica may have led an earlier term.
      message.attachment = null;
      routeMessage(message);
    }
  }

  void routeMessage(InboxMessage message) {
    StoredObject target = objects.load(message);
    if (directDeliveries.tryDeliver(message, target)) {
      return;
    }
    ObjectQueue queue = queues.getQueue(target);
    if (queue.findBacklog(message.isRequest) == null && queue.hasRoom(message.isRequest)) {
      addToWindow(queue, message);
    } else {
      queue.getBacklog(message.isRequest).addMessage(message);
    }
    if (queue.hasBacklog() || queue.storedCount > 0) {
      backpressure.countArrival(queue, message);
    }
  }

  /** Forgets a message that was consumed, or whose sender's record was rejected. */
  void removeMessage(InboxMessage message) {
    if (directDeliveries.contains(message)) {
      directDeliveries.removeMessage(message);
    } else {
      removeFromWindow((QueuedMessage) message.attachment);
    }
  }

  void removeStoredMessage(TurnInput.MessageId id) {
    removeFromWindow(storedInWindows.remove(id));
  }

  private void removeFromWindow(@Nullable QueuedMessage message) {
    if (message != null) {
      ObjectQueue queue = requireNonNull(message.queue);
      queue.remove(message);
      if (queue.hasBacklog()) {
        refillWindows(queue);
      }
      placement.releaseQueue(queue);
    }
  }

  /** Drops the references to the content of a message that has moved to storage. */
  void markStored(InboxMessage message) {
    ObjectQueue queue = queues.getQueue(objects.load(message));
    if (message.attachment == null) {
      queue.getBacklog(message.isRequest).markStored();
    } else {
      QueuedMessage queued = (QueuedMessage) message.attachment;
      storedInWindows.put(message.id, queued);
      queued.markStored();
      queue.storedCount++;
    }
  }

  private void addToWindow(ObjectQueue queue, InboxMessage message) {
    QueuedMessage queued = new QueuedMessage(message);
    message.attachment = queued;
    placement.addInput(queue, queued);
  }

  private void refillWindows(ObjectQueue queue) {
    refillWindow(queue, false);
    refillWindow(queue, true);
  }

  private void refillWindow(ObjectQueue queue, boolean isRequest) {
    Backlog backlog = queue.findBacklog(isRequest);
    if (backlog == null || !queue.hasRoom(isRequest)) {
      return;
    }
    // One seek in storage serves at least half a window.
    if (backlog.mayHaveStored() && queue.isHalfEmpty(isRequest)) {
      backlog.takeStored(
          stored,
          queue.object.id,
          isRequest,
          id -> {
            boolean hasRoom = queue.hasRoom(isRequest);
            if (hasRoom && storedInWindows.get(id) == null) {
              QueuedMessage queued = new QueuedMessage(id, isRequest, stored.readContentLength(id));
              storedInWindows.put(id, queued);
              placement.addInput(queue, queued);
            }
            return hasRoom;
          });
    }
    while (!backlog.mayHaveStored() && !backlog.isEmpty() && queue.hasRoom(isRequest)) {
      addToWindow(queue, backlog.takeRecent());
    }
    if (backlog.isEmpty()) {
      queue.setBacklog(isRequest, null);
    }
  }
}
