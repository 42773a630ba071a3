package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.Link;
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
  private final LeaderTerm term;
  private final Placement placement;
  private final Map<Long, WorkerSession> sessions = new LinkedHashMap<>();
  private final Map<Link, WorkerSession> sessionsByLink = new HashMap<>();

  WorkerSessions(LeaderTerm term, Placement placement) {
    this.term = term;
    this.placement = placement;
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
    acknowledgeBatches(registration);
  }

  void closeLink(Link link) {
    closeSession(sessionsByLink.remove(link));
  }

  void acknowledgeBatches(Registration registration) {
    WorkerSession session = sessions.get(registration.id);
    if (session == null) {
      return;
    }
    WorkerMessage.Attach attach = session.pendingAttach;
    if (attach == null) {
      term.requestFlush(session);
    } else if (registration.getLastBatchNumber() >= attach.lastBatchNumber()) {
      session.attach();
      placement.addSession(session);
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
      session.close();
      sessions.remove(session.registration.id, session);
      placement.removeSession(session);
    }
  }

  private void reconcileLeases(WorkerSession session, List<WorkerMessage.Lease> claimedLeases) {
    for (WorkerMessage.Lease lease : claimedLeases) {
      StoredObject object = term.state.objects.getCached(lease.objectId());
      if (object != null && object.isLeasedTo(session.registration, lease.epoch())) {
        term.queues.getQueue(object).startDelivery(session);
      } else {
        session.send(new WorkerMessage.Revoked(lease));
      }
    }
    // The grants of the remaining objects were lost with the previous link.
    for (StoredObject object : session.registration.objects) {
      if (term.queues.findSession(object) == null) {
        term.proposer.propose(new Command.Revoke(object.id, object.getEpoch()));
      }
    }
  }
}
