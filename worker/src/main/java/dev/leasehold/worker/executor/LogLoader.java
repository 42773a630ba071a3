package dev.leasehold.worker.executor;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.WorkerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Holds the logs that one shard has sent until activations take them, and returns their credit.
 * Large frames are decoded off the executor's thread, so that a failover delays no other object.
 */
final class LogLoader {
  /** A smaller frame is decoded in about the time that two thread hand-offs take. */
  private static final int MIN_BACKGROUND_BYTES = 16 << 10;

  /** A large log holds up no small ones, and further threads would take cores from turns. */
  private static final int MAX_BACKGROUND_TASKS = 2;

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Scheduler scheduler;
  private final MemoryBudget memory;
  private final GrantCredit credit;
  private final List<byte[]> prefix = new ArrayList<>();

  // By object ID.
  private final Map<String, PendingLog> granted = new HashMap<>();
  private final Map<String, PreloadedLog> preloaded = new HashMap<>();

  private final ArrayDeque<List<PendingLog>> waitingFrames = new ArrayDeque<>();
  private int backgroundTaskCount;

  private record PreloadedLog(long suspectId, PendingLog log) {}

  /** While {@link #isDecoding}, the background task owns {@link #encoded} and {@link #decoded}. */
  private static final class PendingLog {
    final ObjectHeader header;
    final long byteCount;
    List<byte[]> encoded;
    @Nullable ObjectLog decoded;
    @Nullable Activation activation;
    long heapBytes;
    boolean isDecoding;
    boolean holdsCredit = true;
    boolean isRemoved;

    PendingLog(ObjectImage image) {
      header = image.header();
      encoded = image.log();
      byteCount = image.countLogBytes();
    }
  }

  LogLoader(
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
  }

  void acceptPrefix(List<byte[]> log) {
    prefix.addAll(log);
  }

  void acceptGrant(WorkerMessage.Grant grant, Function<ObjectHeader, Activation> activate) {
    acceptFrame(grant.objects()).forEach(log -> grantLog(activate.apply(log.header), log));
  }

  void acceptPreload(WorkerMessage.Preload preload) {
    for (PendingLog log : acceptFrame(preload.objects())) {
      PreloadedLog previous =
          preloaded.put(log.header.objectId(), new PreloadedLog(preload.suspectId(), log));
      if (previous != null) {
        removeLog(previous.log());
      }
      continueLoad(log);
    }
  }

  void acceptPreloadedGrant(
      WorkerMessage.PreloadedGrant grant, Function<ObjectHeader, Activation> activate) {
    for (ObjectHeader header : grant.headers()) {
      PreloadedLog copy = preloaded.remove(header.objectId());
      if (copy == null || copy.log().header.version() != header.version()) {
        throw new IllegalStateException(
            "Version %d of %s was not preloaded".formatted(header.version(), header.objectId()));
      }
      grantLog(activate.apply(header), copy.log());
    }
  }

  void discardPreloads(long suspectId) {
    for (PreloadedLog copy : List.copyOf(preloaded.values())) {
      if (copy.suspectId() == suspectId) {
        preloaded.remove(copy.log().header.objectId());
        removeLog(copy.log());
      }
    }
  }

  /** Drops what only the leader of a closed link could refer to. */
  void discardUngranted() {
    prefix.clear();
    preloaded.values().forEach(copy -> removeLog(copy.log()));
    preloaded.clear();
  }

  /** Returns the granted log of {@code activation}, or an empty one if that was taken before. */
  ObjectLog takeLog(Activation activation) {
    PendingLog log = granted.get(activation.objectId);
    discardLog(activation);
    if (log == null) {
      return ObjectLog.createEmpty(activation.objectId);
    }
    ObjectLog decoded =
        log.decoded != null ? log.decoded : ObjectLog.load(activation.objectId, log.encoded);
    String ambiguity =
        log.header.quarantine() == null ? decoded.getScript().findStateAmbiguity() : null;
    if (ambiguity != null) {
      // This quarantines the object, which then loads, so that an operator can edit it.
      throw new DecodingException(activation.objectId + " " + ambiguity);
    }
    return decoded;
  }

  void discardLog(Activation activation) {
    PendingLog log = granted.remove(activation.objectId);
    if (log != null) {
      removeLog(log);
    }
  }

  private List<PendingLog> acceptFrame(List<ObjectImage> images) {
    List<PendingLog> logs = new ArrayList<>(images.size());
    long frameBytes = 0;
    for (ObjectImage image : images) {
      prefix.addAll(image.log());
      PendingLog log = new PendingLog(new ObjectImage(image.header(), List.copyOf(prefix)));
      prefix.clear();
      setHeapBytes(log, log.byteCount);
      frameBytes += log.byteCount;
      logs.add(log);
    }
    if (frameBytes >= MIN_BACKGROUND_BYTES) {
      logs.forEach(log -> log.isDecoding = true);
      waitingFrames.addLast(logs);
      startDecoding();
    }
    return logs;
  }

  private void grantLog(Activation activation, PendingLog log) {
    log.activation = activation;
    granted.put(activation.objectId, log);
    continueLoad(log);
  }

  private void continueLoad(PendingLog log) {
    if (log.isDecoding) {
      return;
    }
    if (log.activation != null && !log.isRemoved) {
      scheduler.addActivation(log.activation);
    } else {
      returnCredit(log);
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
                logs.forEach(LogLoader::decodeLog);
              } finally {
                context.getLoop().execute(() -> completeDecoding(logs));
              }
            });
  }

  private static void decodeLog(PendingLog log) {
    // A log that may end the process must be decoded where a probe or quarantine contains it.
    if (log.header.quarantine() != null || log.header.failureCount() > 1) {
      return;
    }
    try {
      ObjectLog decoded = ObjectLog.load(log.header.objectId(), log.encoded);
      decoded.getScript().decodeState();
      log.decoded = decoded;
      log.encoded = List.of();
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
      log.holdsCredit = false;
      credit.returnObject(log.byteCount);
      scheduler.requestSlice();
    }
  }
}
