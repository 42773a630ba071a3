package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses destinations for the objects that their owners ask to move: the executor of a peer, so
 * that their messages are delivered locally, or any other. It is a policy; no promise depends on
 * it.
 */
final class MoveRequests {
  /** The moves to peers of one round share their reads, acquisitions and frames. */
  private static final long ROUND_INTERVAL_MILLIS = 50;

  /** Less than the tolerance of the {@link Rebalancer}, which would undo the moves. */
  private static final double COUNT_TOLERANCE = 0.1;

  /**
   * More objects without an owner mean a restart, which comes before moves to peers, as a failover
   * does.
   */
  private static final int MAX_UNOWNED_COUNT = 1_000;

  private record PeerRequest(WorkerSession source, StoredObject object, StoredObject peer) {}

  private final ObjectTable objects;
  private final ObjectQueues queues;
  private final AttachedSessions attached;
  private final ExecutorSelector selector;
  private final Handoffs handoffs;
  private final Placement placement;
  private final Failovers failovers;
  private final List<PeerRequest> peerRequests = new ArrayList<>();

  MoveRequests(
      LeaderTerm term,
      ObjectTable objects,
      ObjectQueues queues,
      AttachedSessions attached,
      ExecutorSelector selector,
      Handoffs handoffs,
      Placement placement,
      Failovers failovers) {
    this.failovers = failovers;
    this.objects = objects;
    this.queues = queues;
    this.attached = attached;
    this.selector = selector;
    this.handoffs = handoffs;
    this.placement = placement;
    term.scheduleRepeating(ROUND_INTERVAL_MILLIS, this::completeRound);
  }

  /**
   * Looks up the keys of {@code requests} on any thread, and returns the task that decides them.
   */
  Runnable prepareRequests(
      Supplier<@Nullable WorkerSession> attachedSession, List<WorkerMessage.MoveRequest> requests) {
    ObjectKeys keys =
        ObjectKeys.of(
            requests.stream()
                .flatMap(
                    request ->
                        Stream.of(
                            request.objectId(),
                            Objects.requireNonNullElse(request.peerId(), request.objectId())))
                .toList());
    objects.lookUpKeys(keys);
    return () -> {
      WorkerSession source = attachedSession.get();
      if (source != null) {
        decideRequests(source, requests, keys);
      }
    };
  }

  private void decideRequests(
      WorkerSession source, List<WorkerMessage.MoveRequest> requests, ObjectKeys keys) {
    ExecutorSelector.Selection selection = selector.beginSelection(requests.size(), source);
    for (int index = 0; index < requests.size(); index++) {
      int handle = objects.findHandle(keys, 2 * index);
      if (!source.equals(queues.findSession(handle))) {
        continue;
      }
      int peerHandle = objects.guessHandle(keys, 2 * index + 1);
      if (requests.get(index).peerId() == null) {
        moveAway(objects.getObject(handle), source, selection);
      } else if (queues.findSession(peerHandle) != null) {
        peerRequests.add(
            new PeerRequest(source, objects.getObject(handle), objects.getObject(peerHandle)));
      }
    }
  }

  private void moveAway(
      StoredObject object, WorkerSession source, ExecutorSelector.Selection selection) {
    if (handoffs.isMoving(object)) {
      return;
    }
    WorkerSession destination =
        source.isDraining ? selection.selectSession(object) : selection.selectByCount();
    if (destination != null) {
      handoffs.beginMove(
          object,
          source,
          destination,
          source.isDraining ? Handoffs.Reason.REQUEST : Handoffs.Reason.OPTIMIZATION);
    } else if (source.isDraining && !handoffs.hasHandoffs()) {
      handoffs.requestRelease(object, source);
    }
  }

  private void completeRound() {
    if (!peerRequests.isEmpty()
        && !failovers.isInProgress()
        && placement.getUnownedCount() <= MAX_UNOWNED_COUNT) {
      double meanObjectCount =
          attached.listSessions().stream()
              .filter(session -> session.isAvailable() && !session.isBusy)
              .mapToInt(WorkerSession::getObjectCount)
              .average()
              .orElse(0);
      peerRequests.forEach(request -> moveToPeer(request, meanObjectCount));
    }
    peerRequests.clear();
  }

  private void moveToPeer(PeerRequest request, double meanObjectCount) {
    if (request.object().isEvicted() || request.peer().isEvicted()) {
      return;
    }
    WorkerSession source = request.source();
    WorkerSession destination = queues.findSession(request.peer());
    if (destination != null
        && !destination.equals(source)
        && source.equals(queues.findSession(request.object()))
        && destination.isAvailable()
        && !destination.isBusy
        && destination.hasCredit()
        && destination.getObjectCount() + 1 <= meanObjectCount * (1 + COUNT_TOLERANCE)
        && source.getObjectCount() - 1 >= meanObjectCount * (1 - COUNT_TOLERANCE)
        // Two objects that follow each other would otherwise swap their executors.
        && !handoffs.isMoving(request.peer())) {
      handoffs.beginMove(request.object(), source, destination, Handoffs.Reason.OPTIMIZATION);
    }
  }
}
