package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.store.shard.leader.ObjectQueue.PlacementState;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.ObjectLogs;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Queues inputs, and spends the executors' credit on objects that have work and no owner: those
 * with waiting inputs first, each on an executor with few objects. Placement is a policy; no
 * promise depends on it.
 */
final class Placement extends LeaderTerm.BufferedOutput {
  /** The number of executors with credit that one decision compares. */
  private static final int CANDIDATE_COUNT = 32;

  private final LeaderTerm term;
  private final ImportGate importGate;
  private final List<WorkerSession> sessions;
  // An object that moves to the first queue stays in the second, where its state marks it as stale.
  private final ArrayDeque<ObjectQueue> waitingWithInput = new ArrayDeque<>();
  private final ArrayDeque<ObjectQueue> waiting = new ArrayDeque<>();
  private final Map<String, String> requestedWorkers = new HashMap<>();
  private int sessionCursor;
  private long unownedCount;

  Placement(LeaderTerm term) {
    this.term = term;
    sessions = term.queues.getSessions();
    importGate = new ImportGate(term, this::updateUnowned);
  }

  ImportGate getImportGate() {
    return importGate;
  }

  /** Returns the number of objects that wait for an owner. */
  long getUnownedCount() {
    return unownedCount;
  }

  void addInput(ObjectQueue queue, QueuedInput input) {
    queue.add(input);
    queue.deliverInputs(term.state.messages.stored);
    requestOwner(queue.object);
  }

  /** Call this after removing an input. An unowned object keeps its queue until it is placed. */
  void releaseQueue(ObjectQueue queue) {
    if (queue.object.getOwner() != null) {
      term.queues.removeIfUnused(queue);
    }
  }

  /**
   * Makes {@code workerName} the next owner of the object if it is available; null withdraws the
   * request.
   */
  void setRequestedWorker(String objectId, @Nullable String workerName) {
    requestedWorkers.compute(objectId, (_, _) -> workerName);
  }

  /** Finds a new owner for an unowned object if it has work, and forgets its queue otherwise. */
  void updateUnowned(StoredObject object) {
    ObjectQueue queue = term.queues.getQueue(object);
    queue.setSession(null);
    if (queue.placementState == PlacementState.GRANTING) {
      queue.placementState = PlacementState.NONE;
    }
    if (queue.size > 0 || object.hasPendingWork() || requestedWorkers.containsKey(object.id)) {
      requestOwner(object);
    } else {
      term.queues.removeIfUnused(queue);
    }
  }

  void requestOwner(StoredObject object) {
    if (object.getOwner() != null) {
      return;
    }
    ObjectQueue queue = term.queues.getQueue(object);
    if (queue.placementState == PlacementState.NONE) {
      unownedCount++;
    } else if (queue.placementState != PlacementState.WAITING || queue.size == 0) {
      return;
    }
    queue.placementState =
        queue.size > 0 ? PlacementState.WAITING_WITH_INPUT : PlacementState.WAITING;
    (queue.size > 0 ? waitingWithInput : waiting).add(queue);
    term.requestFlush(this);
  }

  @Override
  void flush() {
    Map<WorkerSession, List<StoredObject>> assignments = new LinkedHashMap<>();
    assignObjects(waitingWithInput, PlacementState.WAITING_WITH_INPUT, assignments);
    assignObjects(waiting, PlacementState.WAITING, assignments);
    assignments.forEach(
        (session, objects) -> {
          long reservedBytes = objects.stream().mapToLong(object -> object.getLogLength()).sum();
          term.proposer.propose(
              new Command.Acquire(
                  session.registration.id, objects.stream().map(object -> object.id).toList()),
              _ -> loadObjects(session, objects, reservedBytes));
        });
  }

  private void assignObjects(
      ArrayDeque<ObjectQueue> queues,
      PlacementState expectedState,
      Map<WorkerSession, List<StoredObject>> assignments) {
    while (!queues.isEmpty()) {
      ObjectQueue queue = queues.getFirst();
      if (queue.placementState == expectedState
          && importGate.delayObject(queue.object, queue.size > 0)) {
        queue.placementState = PlacementState.NONE;
        unownedCount--;
      } else if (queue.placementState == expectedState) {
        WorkerSession session = selectSession(queue.object.id);
        if (session == null) {
          return;
        }
        queue.placementState = PlacementState.ACQUIRING;
        session.acquiringCount++;
        session.objectCredit--;
        session.byteCredit -= queue.object.getLogLength();
        assignments.computeIfAbsent(session, _ -> new ArrayList<>()).add(queue.object);
      }
      queues.removeFirst();
    }
  }

  private @Nullable WorkerSession selectSession(String objectId) {
    String requestedWorker = requestedWorkers.get(objectId);
    WorkerSession best = requestedWorker == null ? null : findAvailableSession(requestedWorker);
    if (best != null) {
      return best;
    }
    int candidateCount = 0;
    for (int visited = 0;
        visited < sessions.size() && candidateCount < CANDIDATE_COUNT;
        visited++) {
      sessionCursor = (sessionCursor + 1) % sessions.size();
      WorkerSession session =
          sessions.get((sessionCursor + term.context.shardId()) % sessions.size());
      if (session.isAvailable()
          && !session.isBusy
          && session.objectCredit > 0
          && session.byteCredit > 0) {
        candidateCount++;
        if (best == null || session.getObjectCount() < best.getObjectCount()) {
          best = session;
        }
      }
    }
    return best;
  }

  @Nullable WorkerSession findAvailableSession(String workerName) {
    return sessions.stream()
        .filter(
            session -> session.isAvailable() && session.registration.workerName.equals(workerName))
        .findFirst()
        .orElse(null);
  }

  /** Reads the state of {@code objects}, after the entry that raised their epochs. */
  private void loadObjects(WorkerSession session, List<StoredObject> objects, long reservedBytes) {
    session.acquiringCount -= objects.size();
    unownedCount -= objects.size();
    List<ObjectLogs.PartialImage> partialImages = new ArrayList<>();
    for (StoredObject object : objects) {
      term.queues.getQueue(object).placementState =
          object.getOwner() == null ? PlacementState.NONE : PlacementState.GRANTING;
      if (object.getOwner() == null) {
        requestOwner(object);
      } else if (session.isAttached()) {
        partialImages.add(term.state.objects.readPartialImage(object));
      } else {
        // The session that replaced this one may have compared its leases already.
        term.proposer.propose(new Command.Revoke(object.id, object.getEpoch()));
      }
    }
    term.readInBackground(
        term.state.objects.getView(),
        view -> partialImages.stream().map(image -> image.readImage(view)).toList(),
        images -> {
          // The grant replaces the reservation with the credit that it really uses.
          session.objectCredit += objects.size();
          session.byteCredit += reservedBytes;
          if (session.isAttached()) {
            grantLeases(session, images);
          }
        });
  }

  private void grantLeases(WorkerSession session, List<ObjectImage> images) {
    List<ObjectImage> currentImages = new ArrayList<>();
    List<StoredObject> granted = new ArrayList<>();
    for (ObjectImage image : images) {
      StoredObject object = term.state.objects.getCached(image.header().objectId());
      if (object != null && object.isLeasedTo(session.registration, image.header().epoch())) {
        currentImages.add(image);
        granted.add(object);
      }
    }
    session.sendGrant(currentImages);
    granted.forEach(
        object -> term.queues.startDelivery(object, session, term.state.messages.stored));
  }
}
