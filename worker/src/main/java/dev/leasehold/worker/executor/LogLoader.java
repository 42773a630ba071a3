package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.LogPosition;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ReplicaMessage.LogPart;
import dev.leasehold.protocol.shard.ReplicaMessage.LogRequest;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.protocol.shard.WorkerMessage.Purpose;
import dev.leasehold.script.HeapGuard;
import dev.leasehold.transport.FailoverTimeline;
import dev.leasehold.transport.Link;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The destination's side of a handoff. It prepares an {@link ObjectCopy} for each object of one
 * shard that is announced or granted, holds it until an activation takes it, and returns its
 * credit. {@link #continueLoad} has the order of the steps.
 */
final class LogLoader implements LogFetcher.Receiver {
  /** A smaller frame is decoded in about the time that two thread hand-offs take. */
  private static final int MIN_BACKGROUND_BYTES = 16 << 10;

  // After a longer read or replay, the owner has added enough meanwhile to prolong the pause.
  private static final int MAX_LAST_READ_BYTES = 64 << 10;
  private static final long MAX_LAST_REPLAY_NANOS = 5_000_000;

  /** Ends the preparation of an object that grows as fast as it is read. */
  private static final int MAX_READ_COUNT = 8;

  private static final long RESERVATION_POLL_NANOS = 20_000_000;

  /** After this time a load waits for no other, and is declined if the heap has no room. */
  private static final long RESERVATION_TIMEOUT_NANOS = 5_000_000_000L;

  /** An estimate for a log that has not been decoded. */
  private static final int HEAP_BYTES_PER_LOG_BYTE = 4;

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Scheduler scheduler;
  private final MemoryBudget memory;
  private final GrantCredit credit;
  private final LogFetcher fetcher;
  private final CopyPreparer preparer;
  private final HeapGuard guard;

  /** Only that of failovers is exported. The others keep the same machine code valid for all. */
  private final Map<Purpose, FailoverTimeline<FailoverStep>> timelines =
      new EnumMap<>(Purpose.class);

  /** By object ID. */
  private final Map<String, Load> loads = new HashMap<>();

  // The content of the next report to the leader.
  private final List<String> readyIds = new ArrayList<>();
  private final List<String> declinedIds = new ArrayList<>();

  private boolean isRetentionTimerSet;

  private static final class Load {
    final String objectId;
    ObjectCopy copy;

    /** The least position that the leader has named. */
    LogPosition target;

    Purpose purpose = Purpose.ACQUISITION;
    long expiryNanos;

    /** Not null while a part of the log is awaited. */
    @Nullable LogRequest request;

    long lastReadBytes;
    long lastReplayNanos;
    int readCount;
    boolean isReported;

    // Null until the grant.
    WorkerMessage.@Nullable GrantedObject grant;
    @Nullable Activation activation;

    long reservedBytes;
    boolean holdsCredit;
    long heapBytes;

    /** While it is set, a background task owns {@link #copy}. */
    boolean isDecoding;

    boolean isQueued;
    boolean isRemoved;

    Load(LogPosition target) {
      this.target = target;
      objectId = target.objectId();
      copy = new ObjectCopy(objectId);
    }

    boolean isCurrent() {
      return grant == null ? copy.hasReached(target) : copy.isGrantedLog(grant);
    }

    boolean needsAnotherRead() {
      return readCount < MAX_READ_COUNT
          && (lastReadBytes > MAX_LAST_READ_BYTES || lastReplayNanos > MAX_LAST_REPLAY_NANOS);
    }

    /** Returns whether no record is expected to follow those of the copy. */
    boolean isFinal() {
      return (grant != null || !isOwnerRunning(purpose)) && isCurrent();
    }
  }

  LogLoader(
      int shardId,
      ExecutorContext context,
      TurnClock clock,
      Scheduler scheduler,
      ReleaseCache releases,
      MemoryBudget memory,
      GrantCredit credit) {
    this.context = context;
    this.clock = clock;
    this.scheduler = scheduler;
    this.memory = memory;
    this.credit = credit;
    fetcher = new LogFetcher(context, shardId, this);
    preparer = new CopyPreparer(context, clock, scheduler, releases);
    guard = context.memory()::requireHeap;
    for (Purpose purpose : Purpose.values()) {
      timelines.put(
          purpose,
          purpose == Purpose.FAILOVER
              ? context.metrics().timeline
              : new FailoverTimeline<>(FailoverStep.class));
    }
  }

  LogFetcher getFetcher() {
    return fetcher;
  }

  void acceptPrepare(WorkerMessage.Prepare prepare) {
    boolean isMove = prepare.purpose() == Purpose.MOVE;
    for (LogPosition position : prepare.logs()) {
      Load load = loads.get(position.objectId());
      boolean acceptsObjects = memory.acceptsObjects();
      if (prepare.purpose() == Purpose.STANDBY && !hasRoomForStandby(position, load)) {
        if (load != null && load.activation == null) {
          removeLoad(load);
        }
        load = null;
        acceptsObjects = false;
      }
      if (load == null
          && acceptsObjects
          && context.memory().tryReserveLoad(position.logLength(), /* mayExceedBudget= */ false)) {
        load = replaceLoad(position);
        load.reservedBytes = position.logLength();
      }
      if (load != null && load.activation == null) {
        load.target = position;
        load.purpose = prepare.purpose();
        load.isReported = false;
        load.readCount = 0;
        retainLoad(
            load,
            isMove ? WorkerMessage.PREPARATION_TIMEOUT_NANOS : WorkerMessage.COPY_RETENTION_NANOS);
        continueLoad(load);
      } else if (isOwnerRunning(prepare.purpose())) {
        declinedIds.add(position.objectId());
        scheduler.requestSlice();
      }
    }
    fetcher.sendRequests();
    markFailoverStep(prepare.purpose(), FailoverStep.LOG_REQUESTED);
  }

  private static boolean isOwnerRunning(Purpose purpose) {
    return purpose == Purpose.MOVE || purpose == Purpose.STANDBY;
  }

  /** A standby gives way before it could keep an object from growing. */
  private boolean hasRoomForStandby(LogPosition position, @Nullable Load load) {
    return memory.hasSpareBytes(load == null ? HEAP_BYTES_PER_LOG_BYTE * position.logLength() : 0);
  }

  void acceptGrant(WorkerMessage.Grant grant, Function<ObjectHeader, Activation> activate) {
    for (WorkerMessage.GrantedObject granted : grant.objects()) {
      Activation activation = activate.apply(granted.header());
      Load load = loads.get(activation.objectId);
      if (load == null || granted.logLength() == 0) {
        load = replaceLoad(granted.toLogPosition());
      }
      load.target = granted.toLogPosition();
      load.grant = granted;
      load.holdsCredit = true;
      load.activation = activation;
      markFailoverStep(load.purpose, FailoverStep.GRANT_RECEIVED);
      continueLoad(load);
    }
    fetcher.sendRequests();
  }

  boolean hasReport() {
    return !readyIds.isEmpty() || !declinedIds.isEmpty();
  }

  void sendReport(Link link) {
    if (hasReport()) {
      link.send(new WorkerMessage.Prepared(List.copyOf(readyIds), List.copyOf(declinedIds)));
      readyIds.clear();
      declinedIds.clear();
    }
  }

  /** Drops the copies that the leader of a closed link has announced. */
  void discardUngranted() {
    List.copyOf(loads.values()).stream()
        .filter(load -> load.activation == null)
        .forEach(this::removeLoad);
    readyIds.clear();
    declinedIds.clear();
  }

  @Override
  public boolean isAwaited(LogRequest request) {
    Load load = loads.get(request.objectId());
    return load != null && request.equals(load.request);
  }

  @Override
  public void acceptParts(List<LogPart> parts) {
    List<Load> arrived = new ArrayList<>(parts.size());
    long frameBytes = 0;
    for (LogPart part : parts) {
      Load load = loads.get(part.image().header().objectId());
      if (load == null || load.request == null || !load.request.isAnsweredBy(part)) {
        continue;
      }
      if (load.grant == null && !memory.acceptsObjects()) {
        declineLoad(load);
        continue;
      }
      load.request = null;
      if (part.baseVersion() == 0) {
        load.copy = new ObjectCopy(load.objectId);
      }
      load.copy.addPart(part);
      load.readCount++;
      load.lastReplayNanos = 0;
      load.lastReadBytes = part.image().countLogBytes();
      frameBytes += load.lastReadBytes;
      updateHeapBytes(load);
      markFailoverStep(load.purpose, FailoverStep.LOG_RECEIVED);
      arrived.add(load);
    }
    if (frameBytes >= MIN_BACKGROUND_BYTES) {
      decodeInBackground(arrived.stream().filter(LogLoader::isSafeToDecode).toList());
    }
    arrived.forEach(this::continueLoad);
  }

  /** Returns the granted log of {@code activation}, or an empty one if that was taken before. */
  ObjectLog takeLog(Activation activation) {
    Load load = loads.get(activation.objectId);
    if (load == null || !activation.equals(load.activation)) {
      return ObjectLog.createEmpty(activation.objectId);
    }
    ObjectCopy copy = load.copy;
    if (load.reservedBytes > 0) {
      memory.keepLoadReservation(activation, load.reservedBytes);
      load.reservedBytes = 0;
    }
    removeLoad(load);
    ObjectLog log = copy.takeLog(guard);
    markFailoverStep(load.purpose, FailoverStep.LOADED);
    String ambiguity = activation.quarantine == null ? log.getScript().findStateAmbiguity() : null;
    if (ambiguity != null) {
      // This quarantines the object, which then loads, so that an operator can edit it.
      throw new DecodingException(activation.objectId + " " + ambiguity);
    }
    return log;
  }

  void discardLogs() {
    List.copyOf(loads.values()).forEach(this::removeLoad);
  }

  void discardLog(Activation activation) {
    Load load = loads.get(activation.objectId);
    if (load != null && activation.equals(load.activation)) {
      removeLoad(load);
    }
  }

  /** Takes the next step of {@code load}. The caller sends the fetcher's requests. */
  private void continueLoad(Load load) {
    if (load.isDecoding) {
      return;
    }
    if (load.isRemoved) {
      // The scheduler's queue may still refer to it.
      load.copy = new ObjectCopy(load.objectId);
      load.activation = null;
      releaseReservation(load);
      returnCredit(load);
    } else if (load.request != null) {
      // acceptParts continues.
    } else if (load.activation != null) {
      continueGrantedLoad(load, load.activation, requireNonNull(load.grant));
    } else if (load.copy.hasFailedWhileOpen()) {
      declineLoad(load);
    } else if (!load.isCurrent()) {
      requestPart(load, createRequest(load, 0));
    } else if (needsPreparation(load)) {
      queuePreparation(load);
    } else if (load.purpose == Purpose.STANDBY) {
      // It may be kept for hours, in which other loads need the reservation.
      releaseReservation(load);
      preparer.retainReleases(load.copy.findDecodedLog());
    } else if (load.purpose != Purpose.MOVE) {
      markFailoverStep(load.purpose, FailoverStep.COPY_PREPARED);
    } else if (load.needsAnotherRead()) {
      requestPart(load, createRequest(load, 0));
    } else if (!load.isReported) {
      load.isReported = true;
      readyIds.add(load.objectId);
      retainLoad(load, WorkerMessage.COPY_RETENTION_NANOS);
      scheduler.requestSlice();
    }
  }

  private void continueGrantedLoad(
      Load load, Activation activation, WorkerMessage.GrantedObject grant) {
    if (load.copy.hasFailedWhileOpen()) {
      load.copy = new ObjectCopy(load.objectId);
    }
    ObjectHeader header = load.copy.getHeader();
    if (grant.logLength() == 0 || load.isCurrent()) {
      scheduler.addActivation(activation);
    } else if (header == null || header.epoch() < grant.header().epoch()) {
      requestGrantedLog(load, grant);
    }
    // Otherwise the replica has applied the end of this lease, and a revocation follows.
  }

  private static LogRequest createRequest(Load load, long minEpoch) {
    long baseVersion = load.copy.getBaseVersion();
    // A replica that is behind the copy has no tail for it.
    long minVersion = Math.max(load.target.version(), baseVersion);
    return baseVersion < load.target.startVersion() || baseVersion == 0
        ? new LogRequest(load.objectId, minEpoch, minVersion, load.target.logLength(), 0, 0)
        : new LogRequest(
            load.objectId,
            minEpoch,
            minVersion,
            Math.max(0, load.target.logLength() - load.copy.getLogLength()),
            baseVersion,
            load.copy.getLogLength());
  }

  private void requestGrantedLog(Load load, WorkerMessage.GrantedObject grant) {
    LogRequest request = createRequest(load, grant.header().epoch());
    if (request.baseVersion() == 0) {
      load.copy = new ObjectCopy(load.objectId);
      updateHeapBytes(load);
      releaseReservation(load);
    }
    if (request.baseVersion() == 0 && context.memory().isLarge(grant.logLength())) {
      load.request = request;
      requestWhenReserved(load, request, context.getLoop().getNanoTime());
    } else {
      // The credit bounds these.
      requestPart(load, request);
    }
  }

  private void requestWhenReserved(Load load, LogRequest request, long startNanos) {
    boolean isOverdue = context.getLoop().getNanoTime() - startNanos > RESERVATION_TIMEOUT_NANOS;
    if (context.memory().tryReserveLoad(request.byteCount(), isOverdue)) {
      load.reservedBytes = request.byteCount();
      requestPart(load, request);
    } else if (isOverdue && load.activation != null) {
      load.activation.registration.declineLease(load.activation);
    } else {
      context
          .getLoop()
          .schedule(
              RESERVATION_POLL_NANOS,
              () -> {
                if (!load.isRemoved && isAwaited(request)) {
                  // Small objects must not wait behind this one.
                  returnCredit(load);
                  requestWhenReserved(load, request, startNanos);
                  fetcher.sendRequests();
                }
              });
    }
  }

  private void requestPart(Load load, LogRequest request) {
    load.request = request;
    fetcher.addLog(request);
  }

  /** A log that may end the process must be decoded where a probe or quarantine contains it. */
  private static boolean isSafeToDecode(Load load) {
    ObjectHeader header =
        load.grant != null ? load.grant.header() : requireNonNull(load.copy.getHeader());
    return header.quarantine() == null && header.failureCount() <= 1;
  }

  /** Scripts are likelier to end the process, so only an activation replays after a failure. */
  private static boolean needsPreparation(Load load) {
    ObjectLog log = load.copy.findDecodedLog();
    return isSafeToDecode(load)
        && (!load.copy.isStateDecoded()
            || (log != null
                && CopyPreparer.needsReplay(log)
                && requireNonNull(load.copy.getHeader()).failureCount() == 0));
  }

  private void decodeInBackground(List<Load> selected) {
    List<Runnable> steps = new ArrayList<>(selected.size());
    for (Load load : selected) {
      ObjectCopy copy = load.copy;
      boolean isFinal = load.isFinal();
      steps.add(() -> copy.decodeState(guard, isFinal));
      load.isDecoding = true;
    }
    preparer.runInBackground(
        steps,
        () -> {
          for (Load load : selected) {
            load.isDecoding = false;
            updateHeapBytes(load);
            continueLoad(load);
          }
          fetcher.sendRequests();
        });
  }

  private void queuePreparation(Load load) {
    if (!load.isQueued) {
      load.isQueued = true;
      scheduler.addPreparation(() -> prepareCopy(load));
    }
  }

  /** Runs in a slice, so anything may have happened to {@code load} since it was queued. */
  private void prepareCopy(Load load) {
    load.isQueued = false;
    if (load.isRemoved || load.isDecoding || load.activation != null || load.request != null) {
      return;
    }
    if (!load.copy.isStateDecoded()) {
      load.copy.decodeState(guard, load.isFinal());
      updateHeapBytes(load);
      clock.refresh();
    } else if (needsPreparation(load)) {
      ObjectLog log = requireNonNull(load.copy.findDecodedLog());
      long startNanos = clock.getNanoTime();
      CopyPreparer.Progress progress =
          preparer.continueReplay(load.objectId, log, () -> queuePreparation(load));
      load.lastReplayNanos += clock.getNanoTime() - startNanos;
      if (progress == CopyPreparer.Progress.WAITING) {
        return;
      } else if (progress == CopyPreparer.Progress.FAILED) {
        declineLoad(load);
        return;
      } else if (progress == CopyPreparer.Progress.FINISHED
          && isOwnerRunning(load.purpose)
          && log.getScript().hasStoppedHandler()) {
        // The owner can still finish a handler whose replay has diverged.
        declineLoad(load);
        return;
      }
    }
    continueLoad(load);
    fetcher.sendRequests();
  }

  private Load replaceLoad(LogPosition target) {
    Load load = new Load(target);
    Load previous = loads.put(target.objectId(), load);
    if (previous != null) {
      removeLoad(previous);
    }
    return load;
  }

  private void retainLoad(Load load, long durationNanos) {
    load.expiryNanos = clock.getNanoTime() + durationNanos;
    setRetentionTimer();
  }

  private void setRetentionTimer() {
    if (!isRetentionTimerSet && !loads.isEmpty()) {
      isRetentionTimerSet = true;
      context.getLoop().schedule(WorkerMessage.COPY_RETENTION_NANOS / 10, this::discardExpired);
    }
  }

  private void discardExpired() {
    isRetentionTimerSet = false;
    long nowNanos = context.getLoop().getNanoTime();
    List.copyOf(loads.values()).stream()
        .filter(load -> load.activation == null && nowNanos - load.expiryNanos >= 0)
        .forEach(this::removeLoad);
    setRetentionTimer();
  }

  private void declineLoad(Load load) {
    if (isOwnerRunning(load.purpose)) {
      declinedIds.add(load.objectId);
      scheduler.requestSlice();
    }
    removeLoad(load);
  }

  private void removeLoad(Load load) {
    loads.remove(load.objectId, load);
    load.isRemoved = true;
    updateHeapBytes(load);
    continueLoad(load);
  }

  private void releaseReservation(Load load) {
    context.memory().releaseLoad(load.reservedBytes);
    load.reservedBytes = 0;
  }

  private void updateHeapBytes(Load load) {
    long heapBytes = load.isRemoved ? 0 : load.copy.estimateHeapBytes();
    memory.addCopyBytes(heapBytes - load.heapBytes);
    load.heapBytes = heapBytes;
  }

  private void returnCredit(Load load) {
    if (load.holdsCredit) {
      credit.returnObject(requireNonNull(load.grant).logLength());
      load.holdsCredit = false;
      scheduler.requestSlice();
    }
  }

  private void markFailoverStep(Purpose purpose, FailoverStep step) {
    requireNonNull(timelines.get(purpose)).markStep(step, clock.getWallTimeMillis());
  }
}
