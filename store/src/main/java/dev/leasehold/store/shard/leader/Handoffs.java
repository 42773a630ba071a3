package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.LogPosition;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.planner.Backoff;
import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.StoredObject;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves owned objects to other executors. Every move and failover takes these steps:
 *
 * <ol>
 *   <li>The destination prepares a copy: it reads and decodes the log, and replays the suspended
 *       handlers. The owner still has the lease.
 *   <li>The lease ends. A running owner is asked to release it once the copy is ready; that of a
 *       failed one expires (see {@link Failovers}).
 *   <li>{@link Placement} grants the next epoch to the destination, which adds the log's tail.
 * </ol>
 *
 * <p>A copy confers no lease, and an acquisition never takes an object from its owner. No promise
 * therefore depends on this state, and a new leader starts without it.
 */
final class Handoffs extends LeaderTerm.BufferedOutput {
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** An object whose copy has failed, as when its replay diverges, stays for this long at first. */
  private static final long MIN_BACKOFF_NANOS = 10_000_000_000L;

  private static final long BACKOFF_CLEANUP_INTERVAL_MILLIS = 10_000;

  /** Why an object moves. */
  enum Reason {
    /** It stays with its owner unless the destination has prepared it. */
    OPTIMIZATION,
    /** A drain or an operator moves it, if necessary without a copy. */
    REQUEST,
    FAILOVER,
    /** Its owner runs it on another shard, which is about to hand over its range. */
    ARRIVAL
  }

  private static final class Handoff {
    final StoredObject object;
    final int handle;
    final long epoch;
    final Registration source;
    final WorkerSession destination;
    final Reason reason;

    /** Null in a failover or arrival, which spends no credit and releases nothing. */
    final @Nullable WorkerSession sourceSession;

    final long logBytes;
    long deadlineNanos;
    boolean isPrepared;

    Handoff(
        StoredObject object,
        Registration source,
        @Nullable WorkerSession sourceSession,
        WorkerSession destination,
        Reason reason) {
      this.object = object;
      this.source = source;
      this.sourceSession = sourceSession;
      this.destination = destination;
      this.reason = reason;
      handle = object.getHandle();
      epoch = object.getEpoch();
      logBytes = object.getLogLength();
    }
  }

  private final LeaderTerm term;
  private final ObjectTable objects;

  /** By handle. */
  private final Int2ObjectOpenHashMap<Handoff> handoffs = new Int2ObjectOpenHashMap<>();

  private final Map<StoredObject, Backoff> backoffs = new HashMap<>();
  private final Map<WorkerSession, List<StoredObject>> unsentPreparations = new LinkedHashMap<>();
  private final Map<WorkerSession, List<WorkerMessage.Lease>> unsentReleases =
      new LinkedHashMap<>();

  Handoffs(LeaderTerm term, ObjectTable objects) {
    this.term = term;
    this.objects = objects;
    term.scheduleRepeating(CHECK_INTERVAL_MILLIS, this::abandonStalledHandoffs);
    term.scheduleRepeating(BACKOFF_CLEANUP_INTERVAL_MILLIS, this::removeOldBackoffs);
  }

  /** Tells {@code session} to bring its copies of {@code selected} up to their current versions. */
  static void sendPrepare(
      WorkerSession session, List<StoredObject> selected, WorkerMessage.Purpose purpose) {
    List<LogPosition> logs = new ArrayList<>(selected.size());
    for (StoredObject object : selected) {
      // The version identifies the log only once the object exists.
      if (!object.isEvicted() && object.hasAnyFlag(ObjectFlags.EXISTS)) {
        logs.add(object.getLogPosition());
      }
    }
    if (!logs.isEmpty()) {
      session.send(new WorkerMessage.Prepare(logs, purpose));
    }
  }

  /** Returns whether an {@link Reason#OPTIMIZATION} may move {@code object} now. */
  boolean mayMove(StoredObject object) {
    Backoff backoff = backoffs.get(object);
    return !isMoving(object) && (backoff == null || !backoff.isWaiting(term.loop.getNanoTime()));
  }

  boolean isMoving(StoredObject object) {
    return findHandoff(object) != null;
  }

  /**
   * Returns whether {@code object} gets its next owner even without work. After a failover it does
   * not.
   */
  boolean needsOwner(StoredObject object) {
    Handoff handoff = findHandoff(object);
    return handoff != null && handoff.reason != Reason.FAILOVER;
  }

  /** Returns whether a destination will return credit. */
  boolean hasHandoffs() {
    return !handoffs.isEmpty();
  }

  /** Begins to move {@code object}, which {@code source} runs, unless it is moving already. */
  void beginMove(
      StoredObject object, WorkerSession source, WorkerSession destination, Reason reason) {
    if (isMoving(object)) {
      return;
    }
    if (!object.hasAnyFlag(ObjectFlags.EXISTS)) {
      requestRelease(object, source);
      return;
    }
    Handoff handoff = new Handoff(object, source.registration, source, destination, reason);
    addHandoff(handoff);
    source.outgoingCount++;
    destination.spendCredit(1, handoff.logBytes);
    unsentPreparations.computeIfAbsent(destination, _ -> new ArrayList<>()).add(object);
    term.requestFlush(this);
  }

  /** Has {@code destination} prepare a copy of an object that a range move has staged. */
  void beginArrival(StoredObject object, WorkerSession destination) {
    addHandoff(new Handoff(object, destination.registration, null, destination, Reason.ARRIVAL));
    unsentPreparations.computeIfAbsent(destination, _ -> new ArrayList<>()).add(object);
    term.requestFlush(this);
  }

  boolean isPreparing(StoredObject object) {
    Handoff handoff = findHandoff(object);
    return handoff != null && !handoff.isPrepared;
  }

  /** Records the successor of an object of {@code suspect}. The caller sends the preparation. */
  void beginFailover(StoredObject object, Registration suspect, WorkerSession destination) {
    addHandoff(new Handoff(object, suspect, null, destination, Reason.FAILOVER));
  }

  /** Forgets the successors of a registration that has resumed its renewals. */
  void cancelFailover(Registration registration) {
    List.copyOf(handoffs.values()).stream()
        .filter(handoff -> handoff.reason == Reason.FAILOVER && handoff.source.equals(registration))
        .forEach(this::removeHandoff);
  }

  /** Asks {@code source} to end its lease of {@code object}. */
  void requestRelease(StoredObject object, WorkerSession source) {
    unsentReleases
        .computeIfAbsent(source, _ -> new ArrayList<>())
        .add(new WorkerMessage.Lease(object.id, object.getEpoch()));
    term.requestFlush(this);
  }

  void acceptReport(WorkerSession destination, WorkerMessage.Prepared report) {
    for (String objectId : report.readyIds()) {
      Handoff handoff = findUnprepared(objectId, destination);
      if (handoff != null) {
        handoff.isPrepared = true;
        handoff.deadlineNanos = term.loop.getNanoTime() + WorkerMessage.COPY_RETENTION_NANOS;
        releaseIfOwned(handoff);
      }
    }
    for (String objectId : report.declinedIds()) {
      Handoff handoff = findUnprepared(objectId, destination);
      if (handoff != null) {
        abandonHandoff(handoff);
      }
    }
  }

  /** Ends the handoff of {@code object}, and returns its destination if that is available. */
  @Nullable WorkerSession takeDestination(StoredObject object) {
    Handoff handoff = findHandoff(object);
    if (handoff == null) {
      return null;
    }
    removeHandoff(handoff);
    return handoff.destination.isAvailable() ? handoff.destination : null;
  }

  /** Returns whether {@code object} moves to an executor that can still take it. */
  boolean hasDestination(StoredObject object) {
    Handoff handoff = findHandoff(object);
    return handoff != null && handoff.destination.isAvailable();
  }

  @Override
  void flush() {
    unsentPreparations.forEach(
        (session, selected) -> {
          if (session.isAttached()) {
            sendPrepare(session, selected, WorkerMessage.Purpose.MOVE);
          }
        });
    unsentPreparations.clear();
    unsentReleases.forEach(
        (session, leases) -> {
          if (session.isAttached()) {
            session.send(new WorkerMessage.Release(leases));
          }
        });
    unsentReleases.clear();
  }

  private @Nullable Handoff findHandoff(StoredObject object) {
    Handoff handoff = handoffs.get(object.getHandle());
    // The handle of an evicted object is reused.
    return handoff != null && handoff.object.equals(object) ? handoff : null;
  }

  private @Nullable Handoff findUnprepared(String objectId, WorkerSession destination) {
    StoredObject object = objects.getCached(objectId);
    Handoff handoff = object == null ? null : findHandoff(object);
    return handoff != null && handoff.destination.equals(destination) && !handoff.isPrepared
        ? handoff
        : null;
  }

  private void addHandoff(Handoff handoff) {
    Handoff previous = handoffs.get(handoff.handle);
    if (previous != null) {
      removeHandoff(previous);
    }
    handoff.deadlineNanos =
        term.loop.getNanoTime()
            + (handoff.reason == Reason.FAILOVER
                ? WorkerMessage.COPY_RETENTION_NANOS
                : WorkerMessage.PREPARATION_TIMEOUT_NANOS);
    handoffs.put(handoff.handle, handoff);
    handoff.destination.incomingCount++;
  }

  private void removeHandoff(Handoff handoff) {
    handoffs.remove(handoff.handle);
    handoff.destination.incomingCount--;
    if (handoff.sourceSession != null) {
      handoff.sourceSession.outgoingCount--;
      handoff.destination.addCredit(1, handoff.logBytes);
    }
  }

  private void releaseIfOwned(Handoff handoff) {
    if (handoff.sourceSession != null
        && !handoff.object.isEvicted()
        && handoff.object.isLeasedTo(handoff.source, handoff.epoch)) {
      requestRelease(handoff.object, handoff.sourceSession);
    }
  }

  private void abandonHandoff(Handoff handoff) {
    removeHandoff(handoff);
    if (handoff.reason == Reason.REQUEST) {
      releaseIfOwned(handoff);
    } else if (handoff.reason == Reason.OPTIMIZATION && !handoff.isPrepared) {
      backoffs
          .computeIfAbsent(handoff.object, _ -> new Backoff(MIN_BACKOFF_NANOS))
          .beginPeriod(term.loop.getNanoTime());
    }
  }

  private void removeOldBackoffs() {
    long nowNanos = term.loop.getNanoTime();
    backoffs
        .entrySet()
        .removeIf(entry -> entry.getKey().isEvicted() || entry.getValue().isForgotten(nowNanos));
  }

  private void abandonStalledHandoffs() {
    long nowNanos = term.loop.getNanoTime();
    for (Handoff handoff : List.copyOf(handoffs.values())) {
      if (nowNanos - handoff.deadlineNanos >= 0) {
        abandonHandoff(handoff);
      } else if (!handoff.destination.isAvailable() || isClosed(handoff.sourceSession)) {
        // The owner asks again if the object must leave.
        removeHandoff(handoff);
      }
    }
  }

  private static boolean isClosed(@Nullable WorkerSession source) {
    return source != null && !source.isAttached();
  }
}
