package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.codec.Segments;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ReplicaMessage.LogRequest;
import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.script.HeapGuard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds the preloaded and granted logs of one shard until activations take them, and returns their
 * credit. Large frames are decoded off the executor's thread, so that a failover delays no other
 * object.
 */
final class LogLoader implements LogFetcher.Receiver {
  /** Outlasts the time from a suspicion to the grant. */
  private static final long PRELOAD_RETENTION_NANOS = 5_000_000_000L;

  /** A smaller frame is decoded in about the time that two thread hand-offs take. */
  private static final int MIN_BACKGROUND_BYTES = 16 << 10;

  /** A large log holds up no small ones, and further threads would take cores from turns. */
  private static final int MAX_BACKGROUND_TASKS = 2;

  private static final long RESERVATION_POLL_NANOS = 20_000_000;

  /** After this time a load waits for no other, and is declined if the heap has no room. */
  private static final long RESERVATION_TIMEOUT_NANOS = 5_000_000_000L;

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Scheduler scheduler;
  private final MemoryBudget memory;
  private final GrantCredit credit;
  private final LogFetcher fetcher;

  /** By object ID. */
  private final Map<String, PendingLog> pendingLogs = new HashMap<>();

  private final ArrayDeque<List<PendingLog>> waitingFrames = new ArrayDeque<>();
  private int backgroundTaskCount;

  /** While {@link #isDecoding}, the background task owns the log and its failure. */
  private static final class PendingLog {
    final String objectId;

    /** Null once the log has arrived. */
    @Nullable LogRequest request;

    /** The header at the replica that sent the log. */
    @Nullable ObjectHeader header;

    final ArrayDeque<byte[]> encoded = new ArrayDeque<>(0);
    @Nullable RuntimeException failure;
    @Nullable ObjectLog decoded;

    // Null until the grant.
    WorkerMessage.@Nullable GrantedObject grant;
    @Nullable Activation activation;

    long reservedBytes;
    boolean holdsCredit;
    long heapBytes;
    boolean isDecoding;
    boolean isRemoved;

    PendingLog(String objectId) {
      this.objectId = objectId;
    }
  }

  LogLoader(
      int shardId,
      ExecutorContext context,
      TurnClock clock,
      Scheduler scheduler,
      MemoryBudget memory,
      GrantCredit credit) {
    this.context = context;
    this.clock = clock;
    this.scheduler = scheduler;
    this.memory = memory;
    this.credit = credit;
    fetcher = new LogFetcher(context, shardId, this);
  }

  LogFetcher getFetcher() {
    return fetcher;
  }

  void acceptPreload(WorkerMessage.Preload preload) {
    if (!memory.acceptsObjects()) {
      return;
    }
    List<PendingLog> added = new ArrayList<>(preload.logs().size());
    for (LogRequest request : preload.logs()) {
      PendingLog previous = pendingLogs.get(request.objectId());
      if ((previous == null || previous.activation == null)
          && context.memory().tryReserveLoad(request.logLength(), /* mayExceedBudget= */ false)) {
        added.add(replaceLog(request.objectId()));
        added.getLast().reservedBytes = request.logLength();
        requestLog(added.getLast(), request);
      }
    }
    fetcher.sendRequests();
    context.getLoop().schedule(PRELOAD_RETENTION_NANOS, () -> discardUngranted(added));
  }

  void acceptGrant(WorkerMessage.Grant grant, Function<ObjectHeader, Activation> activate) {
    for (WorkerMessage.GrantedObject granted : grant.objects()) {
      Activation activation = activate.apply(granted.header());
      PendingLog log = pendingLogs.get(activation.objectId);
      if (log == null
          || granted.logLength() == 0
          || (log.header != null && !isGrantedLog(log.header, granted.header()))) {
        log = replaceLog(activation.objectId);
        if (granted.logLength() > 0) {
          requestGrantedLog(log, granted);
        }
      }
      log.grant = granted;
      log.holdsCredit = true;
      log.activation = activation;
      continueLoad(log);
    }
    fetcher.sendRequests();
  }

  /** Drops the copies that the leader of a closed link has announced. */
  void discardUngranted() {
    discardUngranted(List.copyOf(pendingLogs.values()));
  }

  @Override
  public boolean isAwaited(LogRequest request) {
    PendingLog log = pendingLogs.get(request.objectId());
    return log != null && request.equals(log.request);
  }

  @Override
  public void acceptImages(List<ObjectImage> images) {
    List<PendingLog> arrived = new ArrayList<>(images.size());
    long frameBytes = 0;
    for (ObjectImage image : images) {
      PendingLog log = pendingLogs.get(image.header().objectId());
      if (log == null || log.request == null) {
        continue;
      }
      if (log.grant == null && !memory.acceptsObjects()) {
        removeLog(log);
      } else if (log.grant == null || isGrantedLog(image.header(), log.grant.header())) {
        log.request = null;
        log.header = image.header();
        log.encoded.addAll(image.log());
        setHeapBytes(log, image.countLogBytes());
        frameBytes += log.heapBytes;
        arrived.add(log);
      } else if (log.request.minEpoch() == 0) {
        // The preload was outdated. A mismatch after the next request means that the lease has
        // ended.
        requestGrantedLog(log, log.grant);
      }
    }
    if (frameBytes >= MIN_BACKGROUND_BYTES) {
      List<PendingLog> safe = arrived.stream().filter(LogLoader::isSafeToDecode).toList();
      safe.forEach(log -> log.isDecoding = true);
      waitingFrames.addLast(safe);
      startDecoding();
    }
    arrived.forEach(this::continueLoad);
  }

  /** Returns the granted log of {@code activation}, or an empty one if that was taken before. */
  ObjectLog takeLog(Activation activation) {
    PendingLog log = pendingLogs.get(activation.objectId);
    if (log == null || !activation.equals(log.activation)) {
      return ObjectLog.createEmpty(activation.objectId);
    }
    parseLog(log);
    ObjectLog decoded = log.decoded;
    if (log.reservedBytes > 0) {
      memory.keepLoadReservation(activation, log.reservedBytes);
      log.reservedBytes = 0;
    }
    removeLog(log);
    if (decoded == null) {
      throw requireNonNull(log.failure);
    }
    String ambiguity =
        activation.quarantine == null ? decoded.getScript().findStateAmbiguity() : null;
    if (ambiguity != null) {
      // This quarantines the object, which then loads, so that an operator can edit it.
      throw new DecodingException(activation.objectId + " " + ambiguity);
    }
    return decoded;
  }

  void discardLogs() {
    List.copyOf(pendingLogs.values()).forEach(this::removeLog);
  }

  void discardLog(Activation activation) {
    PendingLog log = pendingLogs.get(activation.objectId);
    if (log != null && activation.equals(log.activation)) {
      removeLog(log);
    }
  }

  /**
   * Returns whether a replica's log at {@code copy} is that of {@code granted}. An import can
   * change the log of an absent object without a new version, but not while it is leased.
   */
  private static boolean isGrantedLog(ObjectHeader copy, ObjectHeader granted) {
    return copy.version() == granted.version()
        && ((copy.flags() & ObjectFlags.EXISTS) != 0 || copy.epoch() == granted.epoch());
  }

  private PendingLog replaceLog(String objectId) {
    PendingLog log = new PendingLog(objectId);
    PendingLog previous = pendingLogs.put(objectId, log);
    if (previous != null) {
      removeLog(previous);
    }
    return log;
  }

  private void requestGrantedLog(PendingLog log, WorkerMessage.GrantedObject grant) {
    ObjectHeader header = grant.header();
    log.request =
        new LogRequest(header.objectId(), header.epoch(), header.version(), grant.logLength());
    releaseReservation(log);
    if (context.memory().isLarge(grant.logLength())) {
      requestWhenReserved(log, log.request, context.getLoop().getNanoTime());
    } else {
      // The credit bounds these.
      requestLog(log, log.request);
    }
  }

  private void requestWhenReserved(PendingLog log, LogRequest request, long startNanos) {
    boolean isOverdue = context.getLoop().getNanoTime() - startNanos > RESERVATION_TIMEOUT_NANOS;
    if (context.memory().tryReserveLoad(request.logLength(), isOverdue)) {
      log.reservedBytes = request.logLength();
      requestLog(log, request);
    } else if (isOverdue && log.activation != null) {
      log.activation.registration.declineLease(log.activation);
    } else {
      context
          .getLoop()
          .schedule(
              RESERVATION_POLL_NANOS,
              () -> {
                if (!log.isRemoved && isAwaited(request)) {
                  // Small objects must not wait behind this one.
                  returnCredit(log);
                  requestWhenReserved(log, request, startNanos);
                  fetcher.sendRequests();
                }
              });
    }
  }

  private void releaseReservation(PendingLog log) {
    context.memory().releaseLoad(log.reservedBytes);
    log.reservedBytes = 0;
  }

  private void requestLog(PendingLog log, LogRequest request) {
    log.request = request;
    fetcher.addLog(request);
  }

  private void discardUngranted(List<PendingLog> logs) {
    logs.stream().filter(log -> log.activation == null && !log.isRemoved).forEach(this::removeLog);
  }

  private void continueLoad(PendingLog log) {
    if (log.isDecoding) {
      return;
    }
    if (log.isRemoved) {
      // The timer of its preload still refers to it.
      log.encoded.clear();
      releaseReservation(log);
      log.decoded = null;
      log.activation = null;
      returnCredit(log);
    } else if (log.activation != null && log.request == null) {
      scheduler.addActivation(log.activation);
    }
  }

  private void startDecoding() {
    if (backgroundTaskCount == MAX_BACKGROUND_TASKS || waitingFrames.isEmpty()) {
      return;
    }
    backgroundTaskCount++;
    List<PendingLog> logs = waitingFrames.removeFirst();
    context
        .backgroundExecutor()
        .execute(
            () -> {
              try {
                logs.forEach(this::decodeLog);
              } finally {
                context.getLoop().execute(() -> completeDecoding(logs));
              }
            });
  }

  /** A log that may end the process must be decoded where a probe or quarantine contains it. */
  private static boolean isSafeToDecode(PendingLog log) {
    ObjectHeader header = log.grant != null ? log.grant.header() : requireNonNull(log.header);
    return header.quarantine() == null && header.failureCount() <= 1;
  }

  /** Sets {@code decoded} or {@code failure}, unless one is set. */
  private void parseLog(PendingLog log) {
    if (log.decoded == null && log.failure == null) {
      try {
        log.decoded =
            ObjectLog.load(
                log.objectId, Segments.drainQueue(log.encoded), context.memory()::requireHeap);
      } catch (RuntimeException error) {
        log.failure = error;
      }
    }
  }

  private void decodeLog(PendingLog log) {
    parseLog(log);
    try {
      if (log.decoded != null) {
        log.decoded.getScript().decodeState();
      }
    } catch (HeapGuard.FullHeapException error) {
      log.decoded = null;
      log.failure = error;
    } catch (RuntimeException _) {
      // The executor repeats the failure, and quarantines the object.
    }
  }

  private void completeDecoding(List<PendingLog> logs) {
    clock.refresh();
    for (PendingLog log : logs) {
      log.isDecoding = false;
      if (log.decoded != null && !log.isRemoved) {
        setHeapBytes(log, log.decoded.estimateHeapBytes());
      }
      continueLoad(log);
    }
    backgroundTaskCount--;
    startDecoding();
  }

  private void removeLog(PendingLog log) {
    pendingLogs.remove(log.objectId, log);
    log.isRemoved = true;
    setHeapBytes(log, 0);
    continueLoad(log);
  }

  private void setHeapBytes(PendingLog log, long heapBytes) {
    memory.addBytes(heapBytes - log.heapBytes);
    log.heapBytes = heapBytes;
  }

  private void returnCredit(PendingLog log) {
    if (log.holdsCredit) {
      credit.returnObject(requireNonNull(log.grant).logLength());
      log.holdsCredit = false;
      scheduler.requestSlice();
    }
  }
}
