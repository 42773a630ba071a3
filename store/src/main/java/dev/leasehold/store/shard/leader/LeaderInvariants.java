package dev.leasehold.store.shard.leader;

import static dev.leasehold.store.shard.state.StateInvariants.require;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.store.shard.state.InboxMessage;
import dev.leasehold.store.shard.state.MessageTable;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks a leader's queues against each other and the replicated state, between two tasks. It
 * visits every queued input, so only the simulator and tests use it.
 */
final class LeaderInvariants {
  private final LeaderTerm term;
  private final Map<WorkerSession, Long> deliveredBytes = new HashMap<>();
  private long waitingObjectCount;
  private long committedMessageCount;
  private boolean hasBacklog;

  private LeaderInvariants(LeaderTerm term) {
    this.term = term;
  }

  static void checkTerm(LeaderTerm term, Placement placement) {
    LeaderInvariants invariants = new LeaderInvariants(term);
    term.queues.forEachQueue(invariants::checkQueue);
    invariants.checkDirectDeliveries();
    invariants.checkTotals(placement);
  }

  private void checkDirectDeliveries() {
    Map<StoredObject, Integer> counts = new HashMap<>();
    for (InboxMessage message : term.directDeliveries.listMessages()) {
      StoredObject target = requireNonNull(term.state.objects.getCached(message));
      WorkerSession session = term.queues.findSession(target);
      require(
          session != null && !message.isRemoved(),
          target.id,
          "a direct delivery is unconsumed, and has a session");
      counts.merge(target, 1, Integer::sum);
      deliveredBytes.merge(
          requireNonNull(session),
          (long) MessageTable.MESSAGE_OVERHEAD_BYTES + message.contentLength,
          Long::sum);
      committedMessageCount += message.isCommitted() ? 1 : 0;
    }
    counts.forEach(
        (target, count) ->
            require(
                target.directMessageCount == count,
                target.id,
                "directMessageCount counts its direct deliveries"));
  }

  private void checkQueue(ObjectQueue queue) {
    StoredObject object = queue.object;
    require(
        queue.equals(term.queues.findQueue(object)) && object.isIndexed(),
        object.id,
        "an object with a queue refers to it, and is not evicted");
    boolean awaitsOwner =
        queue.placementState != ObjectQueue.PlacementState.NONE
            && queue.placementState != ObjectQueue.PlacementState.GRANTING;
    waitingObjectCount += awaitsOwner ? 1 : 0;
    if (object.getOwner() != null) {
      require(!awaitsOwner, object.id, "an owned object waits for no owner");
    } else if (queue.hasInput() && term.state.importPhases.isEmpty()) {
      require(
          awaitsOwner || object.hasAnyFlag(ObjectFlags.IMPORT_RESERVED),
          object.id,
          "an unowned object with an input waits for an owner");
    }
    hasBacklog |= queue.hasBacklog();
    require(
        !queue.hasBacklog() || queue.size > 0, object.id, "a backlog waits only behind an input");
    checkInputs(queue);
  }

  private void checkInputs(ObjectQueue queue) {
    String objectId = queue.object.id;
    int size = 0;
    int storedCount = 0;
    long byteCount = 0;
    boolean hasUndelivered = false;
    for (QueuedInput input = queue.first; input != null; input = input.next) {
      size++;
      require(!hasUndelivered || !input.isDelivered, objectId, "the delivered inputs are a prefix");
      hasUndelivered = !input.isDelivered;
      byteCount += input.isDelivered ? input.getByteCount() : 0;
      if (input instanceof QueuedMessage queued) {
        InboxMessage message = queued.getMessage();
        require(message == null || !message.isRemoved(), objectId, "no removed message is queued");
        storedCount += message == null ? 1 : 0;
        committedMessageCount += message == null || message.isCommitted() ? 1 : 0;
      }
    }
    require(
        size == queue.size && storedCount == queue.storedCount,
        objectId,
        "size and storedCount match its list");
    WorkerSession session = queue.getSession();
    if (session != null) {
      require(
          session.registration.equals(queue.object.getOwner()),
          objectId,
          "only its owner gets its inputs");
      require(
          !hasUndelivered || session.isBlocking(queue),
          objectId,
          "an undelivered input waits for its session's window");
      deliveredBytes.merge(session, byteCount, Long::sum);
    }
  }

  private void checkTotals(Placement placement) {
    require(
        waitingObjectCount == placement.getUnownedCount(),
        "unownedCount",
        "it counts the objects that wait for an owner");
    long unconsumedCount = term.state.messages.getCount();
    require(
        hasBacklog
            ? committedMessageCount <= unconsumedCount
            : committedMessageCount == unconsumedCount,
        "the queues",
        "they have each unconsumed message once");
    for (WorkerSession session : term.queues.getSessions()) {
      Registration registration = session.registration;
      require(
          session.isAttached()
              && registration.equals(term.state.registrations.get(registration.id)),
          registration.workerName,
          "a session belongs to a live registration");
      require(
          session.getWindowBytes() == deliveredBytes.getOrDefault(session, 0L),
          registration.workerName,
          "windowBytes sums the delivered inputs");
    }
  }
}
