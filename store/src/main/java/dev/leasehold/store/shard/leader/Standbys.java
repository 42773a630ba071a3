package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.HeaderTable;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has the successor of each object with a long log keep a copy current, so that a failover reads
 * only a tail. A standby is the first step of {@link Handoffs}, repeated: it confers no lease, and
 * no promise depends on it. See journal/decisions/execution/standbys.md.
 */
final class Standbys {
  /** Such a log takes a busy worker about 50 ms to read and decode. */
  private static final long MIN_LOG_BYTES = 1 << 20;

  /** A snapshot shortens a log to a half or a third, which must not end its standby. */
  private static final long MIN_KEPT_LOG_BYTES = MIN_LOG_BYTES / 4;

  private static final long ROUND_INTERVAL_MILLIS = 250;
  private static final int HANDLES_PER_ROUND = 16_384;

  /** An object that is active only briefly gets no standby. */
  private static final long START_DELAY_NANOS = 3_000_000_000L;

  // After a decline or a repeated loss, each of which doubles the delay.
  private static final long MIN_RETRY_DELAY_NANOS = 30_000_000_000L;
  private static final long MAX_RETRY_DELAY_NANOS = 32 * MIN_RETRY_DELAY_NANOS;

  private static final class Standby {
    @Nullable WorkerSession session;

    /** When the latest executor with a copy was lost. */
    @Nullable Long lossNanos;

    long sentVersion;
    long sentNanos;
    long startNanos;
    long retryDelayNanos = MIN_RETRY_DELAY_NANOS;

    Standby(long startNanos) {
      this.startNanos = startNanos;
    }

    void suspendUpdates(long nowNanos) {
      session = null;
      startNanos = nowNanos + retryDelayNanos;
      retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
    }

    /** A copy that ends its worker's process must not end one after another. */
    void checkSession(long nowNanos) {
      if (session == null || session.isAttached()) {
        return;
      }
      boolean isRepeatedLoss =
          !session.isDraining && lossNanos != null && nowNanos - lossNanos < 2 * retryDelayNanos;
      lossNanos = nowNanos;
      session = null;
      if (isRepeatedLoss) {
        suspendUpdates(nowNanos);
      }
    }
  }

  private final LeaderTerm term;
  private final ObjectTable objects;
  private final ObjectQueues queues;
  private final Successors successors;
  private final Handoffs handoffs;
  private final Map<StoredObject, Standby> standbys = new LinkedHashMap<>();
  private int nextHandle;

  Standbys(
      LeaderTerm term,
      ObjectTable objects,
      ObjectQueues queues,
      Successors successors,
      Handoffs handoffs) {
    this.term = term;
    this.objects = objects;
    this.queues = queues;
    this.successors = successors;
    this.handoffs = handoffs;
    term.scheduleRepeating(
        ROUND_INTERVAL_MILLIS,
        () -> {
          findLargeObjects();
          updateCopies();
        });
  }

  /** Suspends the standbys for which {@code session} has no memory, or that it cannot prepare. */
  void acceptDeclines(WorkerSession session, List<String> objectIds) {
    for (String objectId : objectIds) {
      Standby standby = standbys.get(objects.getCached(objectId));
      if (standby != null && session.equals(standby.session)) {
        standby.suspendUpdates(term.loop.getNanoTime());
      }
    }
  }

  private void findLargeObjects() {
    HeaderTable headers = objects.headers;
    int endHandle = Math.min(objects.getEndHandle(), nextHandle + HANDLES_PER_ROUND);
    for (int handle = nextHandle; handle < endHandle; handle++) {
      if (headers.getLogLength(handle) >= MIN_LOG_BYTES && headers.getOwnerId(handle) != 0) {
        standbys.computeIfAbsent(
            objects.getObject(handle),
            _ -> new Standby(term.loop.getNanoTime() + START_DELAY_NANOS));
      }
    }
    nextHandle = endHandle == objects.getEndHandle() ? 0 : endHandle;
  }

  /** An executor drops a copy that no update has named for the retention time. */
  private void updateCopies() {
    standbys
        .keySet()
        .removeIf(
            object ->
                object.getOwner() == null
                    || object.getLogLength() < MIN_KEPT_LOG_BYTES
                    || object.hasAnyFlag(HeaderTable.BLOCKED));
    long nowNanos = term.loop.getNanoTime();
    Map<WorkerSession, List<StoredObject>> updates = new LinkedHashMap<>();
    standbys.forEach(
        (object, standby) -> {
          standby.checkSession(nowNanos);
          WorkerSession session =
              nowNanos - standby.startNanos >= 0 && isStaying(object)
                  ? successors.reserveSuccessor(object)
                  : null;
          if (session != null
              && (!session.equals(standby.session)
                  || standby.sentVersion != object.getVersion()
                  || nowNanos - standby.sentNanos > WorkerMessage.COPY_RETENTION_NANOS / 3)) {
            standby.session = session;
            standby.sentVersion = object.getVersion();
            standby.sentNanos = nowNanos;
            updates.computeIfAbsent(session, _ -> new ArrayList<>()).add(object);
          }
        });
    updates.forEach(
        (session, selected) ->
            Handoffs.sendPrepare(session, selected, WorkerMessage.Purpose.STANDBY));
  }

  /** Returns false while a move or failover may be preparing the same copy. */
  private boolean isStaying(StoredObject object) {
    WorkerSession owner = queues.findSession(object);
    return owner != null && owner.isAvailable() && !handoffs.isMoving(object);
  }
}
