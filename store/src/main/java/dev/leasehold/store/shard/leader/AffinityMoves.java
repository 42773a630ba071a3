package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves objects to the executors of their peers, as their owners request, so that their messages
 * are delivered locally. It is a policy; no promise depends on it. See
 * journal/decisions/execution/local-delivery.md.
 */
final class AffinityMoves {
  /** The moves of one round share their acquisitions, reads and frames. */
  private static final long ROUND_INTERVAL_MILLIS = 50;

  /** An object without work gets no owner, so its destination lasts one or two of these. */
  private static final long EXPIRY_INTERVAL_MILLIS = 5_000;

  /** Less than the tolerance of the {@link Rebalancer}, which would undo the moves. */
  private static final double COUNT_TOLERANCE = 0.1;

  /** More objects without an owner mean a failover or a drain, which comes first. */
  private static final int MAX_UNOWNED_COUNT = 1_000;

  private final ObjectTable objects;
  private final ObjectQueues queues;
  private final AttachedSessions attached;
  private final Map<WorkerSession, List<String>> acceptedIds = new LinkedHashMap<>();

  // Session numbers by handle.
  private Int2IntOpenHashMap recentDestinations = new Int2IntOpenHashMap();
  private Int2IntOpenHashMap olderDestinations = new Int2IntOpenHashMap();

  private double meanObjectCount;

  AffinityMoves(
      LeaderTerm term, ObjectTable objects, ObjectQueues queues, AttachedSessions attached) {
    this.objects = objects;
    this.queues = queues;
    this.attached = attached;
    term.scheduleRepeating(ROUND_INTERVAL_MILLIS, this::completeRound);
    term.scheduleRepeating(EXPIRY_INTERVAL_MILLIS, this::expireDestinations);
  }

  /**
   * Looks up the keys of {@code requests} on any thread, and returns the task that decides them.
   */
  Runnable prepareRequests(
      Supplier<@Nullable WorkerSession> attachedSession,
      List<WorkerMessage.MoveRequest> requests,
      LongSupplier unownedCount) {
    ObjectKeys keys =
        ObjectKeys.of(
            requests.stream()
                .flatMap(request -> Stream.of(request.objectId(), request.peerId()))
                .toList());
    objects.lookUpKeys(keys);
    return () -> {
      WorkerSession source = attachedSession.get();
      if (source == null || unownedCount.getAsLong() > MAX_UNOWNED_COUNT) {
        return;
      }
      for (int index = 0; index < requests.size(); index++) {
        if (tryAcceptMove(
            source,
            objects.guessHandle(keys, 2 * index),
            objects.guessHandle(keys, 2 * index + 1))) {
          acceptedIds
              .computeIfAbsent(source, _ -> new ArrayList<>())
              .add(requests.get(index).objectId());
        }
      }
    };
  }

  /** Returns the session to which {@code object} is moving, if that can take it now. */
  @Nullable WorkerSession takeDestination(StoredObject object) {
    int handle = object.getHandle();
    int olderNumber = olderDestinations.remove(handle);
    int recentNumber = recentDestinations.remove(handle);
    WorkerSession session = attached.findSession(recentNumber != 0 ? recentNumber : olderNumber);
    return session != null && session.isAvailable() && session.hasCredit() ? session : null;
  }

  private boolean tryAcceptMove(WorkerSession source, int handle, int peerHandle) {
    WorkerSession destination = queues.findSession(peerHandle);
    if (destination == null
        || destination.equals(source)
        || !source.equals(queues.findSession(handle))
        || !canTakeObject(destination)
        || source.getObjectCount() - 1 < meanObjectCount * (1 - COUNT_TOLERANCE)
        // Two objects that follow each other would otherwise swap their executors.
        || recentDestinations.containsKey(peerHandle)
        || olderDestinations.containsKey(peerHandle)) {
      return false;
    }
    recentDestinations.put(handle, destination.number);
    return true;
  }

  private boolean canTakeObject(WorkerSession session) {
    return session.isAvailable()
        && !session.isBusy
        && session.hasCredit()
        && session.getObjectCount() + 1 <= meanObjectCount * (1 + COUNT_TOLERANCE);
  }

  private void completeRound() {
    acceptedIds.forEach(
        (session, objectIds) -> {
          if (session.isAttached()) {
            session.send(new WorkerMessage.Shed(objectIds, 0));
          }
        });
    acceptedIds.clear();
    meanObjectCount =
        attached.listSessions().stream()
            .filter(session -> session.isAvailable() && !session.isBusy)
            .mapToInt(WorkerSession::getObjectCount)
            .average()
            .orElse(0);
  }

  private void expireDestinations() {
    olderDestinations = recentDestinations;
    recentDestinations = new Int2IntOpenHashMap();
  }
}
