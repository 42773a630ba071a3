package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Handles what executors report about single objects. One that keeps calling a peer joins that
 * peer's group, and follows it if the plan allows. One whose owner drains goes to its successor.
 */
final class MoveRequests {
  /** The moves to peers of one round share their reads, acquisitions and frames. */
  private static final long ROUND_INTERVAL_MILLIS = 50;

  private record PeerRequest(WorkerSession source, StoredObject object, StoredObject peer) {}

  private final ObjectTable objects;
  private final Proposer proposer;
  private final ObjectQueues queues;
  private final Destinations destinations;
  private final Handoffs handoffs;
  private final PlanningRounds planner;
  private final List<PeerRequest> peerRequests = new ArrayList<>();

  /** The keys that this round proposes. */
  private final Map<StoredObject, Integer> newGroupKeys = new LinkedHashMap<>();

  MoveRequests(
      LeaderTerm term,
      ObjectTable objects,
      Proposer proposer,
      ObjectQueues queues,
      Destinations destinations,
      Handoffs handoffs,
      PlanningRounds planner) {
    this.objects = objects;
    this.proposer = proposer;
    this.queues = queues;
    this.destinations = destinations;
    this.handoffs = handoffs;
    this.planner = planner;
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
    Destinations.Selection selection = destinations.beginSelection(requests.size());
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

  /** Moves {@code object} from {@code source}, which must not be available, if there is credit. */
  void moveAway(StoredObject object, WorkerSession source, Destinations.Selection selection) {
    if (handoffs.isMoving(object)) {
      return;
    }
    WorkerSession destination =
        destinations.needsIdleExecutor(object)
            ? destinations.reserveSuccessor(object)
            : destinations.findSuccessor(object);
    if (destination == null
        || !destination.hasOfferedCredit()
        || !destination.hasCreditForGroup()
        || !selection.tryAddInflow(destination)) {
      destination = selection.selectSession(object);
    }
    if (destination != null && !destination.equals(source)) {
      handoffs.beginMove(object, source, destination, Handoffs.Reason.REQUEST);
    } else if (source.isDraining && !handoffs.hasHandoffs()) {
      handoffs.requestRelease(object, source);
    }
  }

  private void completeRound() {
    peerRequests.forEach(this::joinPeer);
    peerRequests.clear();
    if (!newGroupKeys.isEmpty()) {
      proposer.propose(
          new Command.SetGroups(
              newGroupKeys.keySet().stream().map(object -> object.id).toList(),
              List.copyOf(newGroupKeys.values())));
      newGroupKeys.clear();
    }
  }

  private void joinPeer(PeerRequest request) {
    StoredObject object = request.object();
    StoredObject peer = request.peer();
    WorkerSession source = request.source();
    if (object.isEvicted() || peer.isEvicted() || !source.equals(queues.findSession(object))) {
      return;
    }
    WorkerSession destination = queues.findSession(peer);
    if (object.equals(peer)) {
      setGroupKey(object, 0);
    } else if (source.equals(destination)) {
      joinGroup(object, peer);
    } else if (destination != null
        && destination.isAvailable()
        && destination.hasCredit()
        && handoffs.mayMove(object)
        // Two objects that follow each other would otherwise swap their executors.
        && !handoffs.isMoving(peer)
        && planner.allowsFollowing(object, source, destination)) {
      handoffs.beginMove(object, source, destination, Handoffs.Reason.OPTIMIZATION);
      joinGroup(object, peer);
    }
  }

  private void joinGroup(StoredObject object, StoredObject peer) {
    if (peer.hasAnyFlag(ObjectFlags.EXISTS)) {
      // A key that passed from member to member could spread over all objects in time.
      int ownKey = createGroupKey(object);
      boolean isMutual = newGroupKeys.getOrDefault(peer, peer.getGroupKey()) == ownKey;
      int groupKey = isMutual ? ownKey : createGroupKey(peer);
      setGroupKey(peer, groupKey);
      setGroupKey(object, groupKey);
    }
  }

  /** The key is negative, so that it differs from 0 and from every handle. */
  private static int createGroupKey(StoredObject peer) {
    return HashCommon.murmurHash3(peer.id.hashCode()) | Integer.MIN_VALUE;
  }

  private void setGroupKey(StoredObject object, int groupKey) {
    if (groupKey != newGroupKeys.getOrDefault(object, object.getGroupKey())) {
      newGroupKeys.put(object, groupKey);
    }
  }
}
