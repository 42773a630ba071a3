package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.leader.ObjectQueue.PlacementState;
import dev.leasehold.store.shard.state.Command;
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
 * with waiting inputs first.
 */
final class Placement extends LeaderTerm.BufferedOutput {

  private final LeaderTerm term;
  private final ImportGate importGate;
  private final ExecutorSelector selector;
  private final Preloader preloader;
  // An object that moves to the first queue stays in the second, where its state marks it as stale.
  private final ArrayDeque<ObjectQueue> waitingWithInput = new ArrayDeque<>();
  private final ArrayDeque<ObjectQueue> waiting = new ArrayDeque<>();
  private final Map<String, String> requestedWorkers = new HashMap<>();
  private long unownedCount;

  /** The objects between their assignment and their grant. */
  private int inFlightCount;

  private boolean isPausing;

  /** The objects of one acquisition. Preloaded ones need no credit. */
  private static final class Assignment {
    final List<StoredObject> objects = new ArrayList<>();
    int creditedCount;
    long creditedBytes;
  }

  Placement(LeaderTerm term, ExecutorSelector selector, Preloader preloader) {
    this.term = term;
    this.selector = selector;
    this.preloader = preloader;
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
    if (queue.size > 0 && selector.isHeavy(object)) {
      waitingWithInput.addFirst(queue);
    } else {
      (queue.size > 0 ? waitingWithInput : waiting).addLast(queue);
    }
    term.requestFlush(this);
  }

  @Override
  void flush() {
    if (isPausing || (waitingWithInput.isEmpty() && waiting.isEmpty())) {
      return;
    }
    Map<WorkerSession, Assignment> assignments = new LinkedHashMap<>();
    int stepLimit = inFlightCount + ImageReader.OBJECTS_PER_STEP;
    assignObjects(
        waitingWithInput,
        PlacementState.WAITING_WITH_INPUT,
        Math.min(stepLimit, 2 * ImageReader.MAX_OBJECTS_IN_FLIGHT),
        assignments);
    assignObjects(
        waiting,
        PlacementState.WAITING,
        Math.min(stepLimit, ImageReader.MAX_OBJECTS_IN_FLIGHT),
        assignments);
    assignments.forEach(
        (session, assignment) ->
            term.proposer.propose(
                new Command.Acquire(
                    session.registration.id,
                    assignment.objects.stream().map(object -> object.id).toList()),
                _ -> loadObjects(session, assignment)));
    if (inFlightCount == stepLimit) {
      // Lets the tasks that have arrived meanwhile run.
      isPausing = true;
      term.schedule(
          0,
          () -> {
            isPausing = false;
            term.requestFlush(this);
          });
    }
  }

  private void assignObjects(
      ArrayDeque<ObjectQueue> queues,
      PlacementState expectedState,
      int maxInFlightCount,
      Map<WorkerSession, Assignment> assignments) {
    ExecutorSelector.Selection selection = selector.beginSelection(unownedCount);
    while (!queues.isEmpty() && inFlightCount < maxInFlightCount) {
      ObjectQueue queue = queues.getFirst();
      if (queue.placementState == expectedState
          && importGate.delayObject(queue.object, queue.size > 0)) {
        queue.placementState = PlacementState.NONE;
        unownedCount--;
      } else if (queue.placementState == expectedState) {
        if (!tryAssign(queue.object, selection, assignments)) {
          return;
        }
        queue.placementState = PlacementState.ACQUIRING;
      }
      queues.removeFirst();
    }
  }

  private boolean tryAssign(
      StoredObject object,
      ExecutorSelector.Selection selection,
      Map<WorkerSession, Assignment> assignments) {
    WorkerSession holder = preloader.findHolder(object);
    WorkerSession session = holder != null ? holder : reserveSession(object, selection);
    if (session == null) {
      return false;
    }
    Assignment assignment = assignments.computeIfAbsent(session, _ -> new Assignment());
    assignment.objects.add(object);
    if (holder == null) {
      assignment.creditedCount++;
      assignment.creditedBytes += object.getLogLength();
    }
    session.acquiringCount++;
    inFlightCount++;
    return true;
  }

  private @Nullable WorkerSession reserveSession(
      StoredObject object, ExecutorSelector.Selection selection) {
    String requestedWorker = requestedWorkers.get(object.id);
    WorkerSession requested =
        requestedWorker == null ? null : findAvailableSession(requestedWorker);
    if (requested == null) {
      return selection.reserveSession(object);
    }
    requested.spendCredit(object);
    return requested;
  }

  @Nullable WorkerSession findAvailableSession(String workerName) {
    return term.queues.getSessions().stream()
        .filter(
            session -> session.isAvailable() && session.registration.workerName.equals(workerName))
        .findFirst()
        .orElse(null);
  }

  /** Runs after the entry that raised the objects' epochs. */
  private void loadObjects(WorkerSession session, Assignment assignment) {
    session.acquiringCount -= assignment.objects.size();
    session.addCredit(assignment.creditedCount, assignment.creditedBytes);
    unownedCount -= assignment.objects.size();
    List<StoredObject> preloaded = new ArrayList<>();
    List<StoredObject> unread = new ArrayList<>();
    for (StoredObject object : assignment.objects) {
      term.queues.getQueue(object).placementState =
          object.getOwner() == null ? PlacementState.NONE : PlacementState.GRANTING;
      if (object.getOwner() == null) {
        requestOwner(object);
      } else if (session.isAttached()) {
        (session.equals(preloader.findHolder(object)) ? preloaded : unread).add(object);
      } else {
        // The session that replaced this one may have compared its leases already.
        term.proposer.propose(new Command.Revoke(object.id, object.getEpoch()));
      }
      preloader.removeCopy(object);
    }
    if (!preloaded.isEmpty()) {
      session.send(
          new WorkerMessage.PreloadedGrant(
              preloaded.stream().map(StoredObject::toHeader).toList()));
      startDelivery(session, preloaded);
    }
    endFlight(assignment.objects.size() - unread.size());
    if (!unread.isEmpty()) {
      unread.forEach(session::spendCredit);
      ImageReader.readImages(
          term,
          unread,
          images -> {
            endFlight(images.size());
            if (session.isAttached()) {
              grantLeases(session, images);
            }
          });
    }
  }

  private void endFlight(int objectCount) {
    inFlightCount -= objectCount;
    term.requestFlush(this);
  }

  private void grantLeases(WorkerSession session, List<ObjectImage> images) {
    List<ObjectImage> currentImages = new ArrayList<>();
    List<StoredObject> granted = new ArrayList<>();
    for (ObjectImage image : images) {
      StoredObject object = term.state.objects.getCached(image.header().objectId());
      if (object != null && object.isLeasedTo(session.registration, image.header().epoch())) {
        currentImages.add(image);
        granted.add(object);
      } else {
        session.addCredit(1, image.countLogBytes());
      }
    }
    session.sendImages(currentImages, WorkerMessage.Grant::new);
    startDelivery(session, granted);
  }

  private void startDelivery(WorkerSession session, List<StoredObject> granted) {
    granted.forEach(
        object -> term.queues.startDelivery(object, session, term.state.messages.stored));
  }
}
