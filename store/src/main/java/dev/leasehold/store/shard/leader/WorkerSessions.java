package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.ObjectKey;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.Link;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Attaches executors to their registrations, and brings both sides into agreement after a reconnect
 * or leader change.
 */
final class WorkerSessions {
  private static final long IDLE_ACKNOWLEDGEMENT_MILLIS = 20;

  private final LeaderTerm term;

  private final Map<Long, WorkerSession> sessions = new LinkedHashMap<>();
  private final Map<Link, WorkerSession> sessionsByLink = new HashMap<>();

  WorkerSessions(LeaderTerm term) {
    this.term = term;
    term.scheduleRepeating(
        IDLE_ACKNOWLEDGEMENT_MILLIS,
        () -> term.queues.getSessions().forEach(WorkerSession::acknowledgeIfIdle));
  }

  @Nullable WorkerSession getSession(Registration registration) {
    return sessions.get(registration.id);
  }

  @Nullable WorkerSession getSession(Link link) {
    return sessionsByLink.get(link);
  }

  /**
   * Starts a session. Every earlier proposal must have been applied, so that no acquisition for an
   * earlier link is outstanding.
   */
  void openSession(Link link, long registrationId, WorkerMessage.Attach attach) {
    Registration registration = term.state.registrations.get(registrationId);
    if (registration == null) {
      link.send(new WorkerMessage.Expired(registrationId));
      return;
    }
    closeSession(sessions.get(registrationId));
    WorkerSession session = new WorkerSession(term, link, registration);
    session.pendingAttach = attach;
    sessions.put(registrationId, session);
    closeSession(sessionsByLink.put(link, session));
    acknowledgeBatch(registration, 0);
  }

  void closeLink(Link link) {
    closeSession(sessionsByLink.remove(link));
  }

  void acknowledgeBatch(Registration registration, int byteCount) {
    WorkerSession session = sessions.get(registration.id);
    if (session == null) {
      return;
    }
    WorkerMessage.Attach attach = session.pendingAttach;
    if (attach == null) {
      session.countCommittedBatch(byteCount);
    } else if (registration.getLastBatchNumber() >= attach.lastBatchNumber()) {
      session.attach();
      term.queues.addSession(session);
      reconcileLeases(session, attach.leases());
    }
  }

  void notifyExpiry(Registration registration) {
    WorkerSession session = sessions.get(registration.id);
    if (session != null) {
      closeSession(session);
      session.send(new WorkerMessage.Expired(registration.id));
    }
  }

  void notifyRevocation(Registration registration, StoredObject object) {
    WorkerSession session = sessions.get(registration.id);
    if (session != null && session.isAttached()) {
      session.send(
          new WorkerMessage.Revoked(new WorkerMessage.Lease(object.id, object.getEpoch())));
    }
  }

  private void closeSession(@Nullable WorkerSession session) {
    if (session != null) {
      term.directDeliveries.moveToQueues();
      session.close();
      sessions.remove(session.registration.id, session);
      term.queues.removeSession(session);
    }
  }

  private void reconcileLeases(WorkerSession session, List<WorkerMessage.Lease> claimedLeases) {
    List<StoredObject> owned = session.registration.objects;
    List<ObjectKey> keys =
        claimedLeases.stream().map(lease -> ObjectKey.of(lease.objectId())).toList();
    BitSet claimed = new BitSet();
    for (int index = 0; index < keys.size(); index++) {
      term.state.objects.prefetchObjects(keys, index);
      StoredObject object = term.state.objects.getCached(keys.get(index));
      if (object != null
          && object.isLeasedTo(session.registration, claimedLeases.get(index).epoch())) {
        claimed.set(object.getOwnerIndex());
        term.queues.startDelivery(object, session, term.state.messages.stored);
      } else {
        session.send(new WorkerMessage.Revoked(claimedLeases.get(index)));
      }
    }
    // The grants of the remaining objects were lost with the previous link.
    for (int index = claimed.nextClearBit(0);
        index < owned.size();
        index = claimed.nextClearBit(index + 1)) {
      term.proposer.propose(new Command.Revoke(owned.get(index).id, owned.get(index).getEpoch()));
    }
  }
}
