package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.Delivery;
import dev.leasehold.store.shard.state.ObjectTable;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;

/**
 * Tells an object's executor while the leader holds messages for it that are not delivered, so that
 * no local message overtakes them.
 */
final class BacklogNotices {
  private static final long POLL_INTERVAL_MILLIS = 100;

  private final ObjectTable objects;
  private final QueueTable table;
  private final AttachedSessions sessions;

  /** The objects whose current session has been told of a backlog. */
  private final IntLinkedOpenHashSet reportedHandles = new IntLinkedOpenHashSet();

  BacklogNotices(
      LeaderTerm term, ObjectTable objects, QueueTable table, AttachedSessions sessions) {
    this.objects = objects;
    this.table = table;
    this.sessions = sessions;
    term.scheduleRepeating(POLL_INTERVAL_MILLIS, this::reportDrainedBacklogs);
  }

  /** Call this after an object has got a message or a session. */
  void reportBacklog(int handle) {
    if (hasWaitingInput(handle)
        && table.getSessionNumber(handle) != 0
        && reportedHandles.add(handle)) {
      sendNotice(handle, true);
    }
  }

  /** Call this before the object's session changes. */
  void removeNotice(int handle) {
    if (!reportedHandles.isEmpty()) {
      reportedHandles.remove(handle);
    }
  }

  boolean isReported(int handle) {
    return reportedHandles.contains(handle);
  }

  private boolean hasWaitingInput(int handle) {
    return table.hasBacklog(handle) || table.getFirstUndelivered(handle) != InputPool.NONE;
  }

  private void reportDrainedBacklogs() {
    for (int handle : reportedHandles.toIntArray()) {
      if (!hasWaitingInput(handle)) {
        reportedHandles.remove(handle);
        sendNotice(handle, false);
      }
    }
  }

  private void sendNotice(int handle, boolean hasBacklog) {
    WorkerSession session = sessions.findSession(table.getSessionNumber(handle));
    if (session != null) {
      String objectId = objects.getObjectId(handle);
      session.link.sendDelivery(
          epoch -> new Delivery.BacklogNotice(objectId, epoch, hasBacklog),
          table.getEpoch(handle),
          0);
    }
  }
}
