package dev.leasehold.worker.executor;

import dev.leasehold.protocol.release.RuntimeTypes;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps objects that grow turn by turn from exhausting the worker's heap. As the heap fills, first
 * large objects may not grow, then no object may, and finally the worker accepts no more objects.
 * An object that may not grow keeps a margin, so one whose size only fluctuates is not affected.
 *
 * <p>Idle objects limit no other, because they are released when the memory is needed.
 *
 * <p>The runtime's own objects count, but may always grow: their inputs come from turns that are
 * already saved, so a refusal would lose data. Each bounds its own size.
 */
final class MemoryBudget {
  private static final int SPARE_PERCENT = 25;
  private static final int LARGE_OBJECT_PERCENT = 35;
  private static final int ALL_OBJECTS_PERCENT = 50;
  private static final int NO_GRANTS_PERCENT = 70;
  private static final long LARGE_OBJECT_BYTES = 256 << 10;
  private static final long MIN_MARGIN_BYTES = 8 << 10;
  private static final int MARGIN_DIVISOR = 8;
  private static final long MAX_UNPUBLISHED_BYTES = 256 << 10;
  private static final long PUBLISH_INTERVAL_NANOS = 100_000_000L;

  private static final long MIN_IDLE_NANOS = 1_000_000_000L;

  private final WorkerMemory worker;
  private final TurnClock clock;
  private final long percentBytes;

  private final Set<Activation> idleActivations = new LinkedHashSet<>();

  /** Those with over 1% of the heap, which leaders place one by one. */
  private final Set<Activation> largeActivations = new LinkedHashSet<>();

  /** The reserved bytes of each activation that has not completed a visit yet. */
  private final Map<Activation, Long> loadReservations = new HashMap<>();

  private long handledIdleReleaseCount;
  private long lastIdleScanNanos;
  private long workerBytes;
  private long unpublishedBytes;
  private long publishedBytes;
  private long lastPublishNanos;

  MemoryBudget(WorkerMemory worker, TurnClock clock) {
    this.worker = worker;
    this.clock = clock;
    percentBytes = worker.getHeapBytes() / 100;
    lastIdleScanNanos = clock.getNanoTime();
    lastPublishNanos = clock.getNanoTime();
  }

  /** Sets the size of {@code activation}, which is 0 once it is discarded. */
  void setSize(Activation activation, long heapBytes) {
    if (!idleActivations.isEmpty()
        && (heapBytes != activation.getHeapBytes() || !isUnused(activation))
        && idleActivations.remove(activation)) {
      worker.addIdleBytes(-activation.getHeapBytes());
    }
    Long reservedBytes = loadReservations.isEmpty() ? null : loadReservations.remove(activation);
    if (reservedBytes != null) {
      worker.releaseLoad(reservedBytes);
    }
    if (heapBytes > percentBytes) {
      largeActivations.add(activation);
    } else if (activation.getHeapBytes() > percentBytes) {
      largeActivations.remove(activation);
    }
    addBytes(activation.updateHeapBytes(heapBytes));
  }

  /** Keeps a result of {@link WorkerMemory#tryReserveLoad} until the next {@link #setSize}. */
  void keepLoadReservation(Activation activation, long reservedBytes) {
    loadReservations.put(activation, reservedBytes);
  }

  /**
   * Returns whether {@link #updateIdleActivations} is due. One turn can add an eighth of the heap,
   * so idle objects are counted from that far below the first limit.
   */
  boolean isIdleScanDue() {
    return clock.getNanoTime() - lastIdleScanNanos >= MIN_IDLE_NANOS
        && (!idleActivations.isEmpty()
            || worker.getIdleReleaseCount() != handledIdleReleaseCount
            || worker.addBytes(0)
                > LARGE_OBJECT_PERCENT * percentBytes - worker.getHeapBytes() / 8);
  }

  /** Takes the activations without work, and returns those that must be released now. */
  List<Activation> updateIdleActivations(List<Activation> candidates) {
    lastIdleScanNanos = clock.getNanoTime();
    long previousBytes = sumIdleBytes();
    idleActivations.clear();
    candidates.stream().filter(this::isUnused).forEach(idleActivations::add);
    worker.addIdleBytes(sumIdleBytes() - previousBytes);
    long previousCount = handledIdleReleaseCount;
    handledIdleReleaseCount = worker.getIdleReleaseCount();
    // Loads need room too, and would wait for the idle timeout once the grants have stopped.
    boolean needsRoom =
        previousCount != handledIdleReleaseCount
            || worker.addBytes(0) > ALL_OBJECTS_PERCENT * percentBytes;
    return needsRoom ? List.copyOf(idleActivations) : List.of();
  }

  private boolean isUnused(Activation activation) {
    return clock.getNanoTime() - activation.getLastUseNanos() >= MIN_IDLE_NANOS;
  }

  private long sumIdleBytes() {
    return idleActivations.stream().mapToLong(Activation::getHeapBytes).sum();
  }

  /** Counts copies, which are dropped if the memory is needed. */
  void addCopyBytes(long difference) {
    worker.addCopyBytes(difference);
    addBytes(difference);
  }

  private void addBytes(long difference) {
    unpublishedBytes += difference;
    publishIfDue();
  }

  /** Returns why {@code activation} may not grow to {@code heapBytes}, or null. */
  @Nullable String checkGrowth(Activation activation, long heapBytes) {
    int percent = heapBytes > LARGE_OBJECT_BYTES ? LARGE_OBJECT_PERCENT : ALL_OBJECTS_PERCENT;
    if (hasRoom(heapBytes - activation.getHeapBytes(), percent)
        || activation.objectId.startsWith(RuntimeTypes.PREFIX)) {
      activation.liftHeapLimit();
      return null;
    }
    long marginBytes = activation.getHeapBytes() / MARGIN_DIVISOR + MIN_MARGIN_BYTES;
    return heapBytes <= activation.limitHeapGrowth(marginBytes)
        ? null
        : "%s cannot grow to about %d KiB of memory, because its worker's objects have reached the limit of %d%% of a %d MiB heap. Check for state that grows without end, or add workers"
            .formatted(activation.objectId, heapBytes >> 10, percent, worker.getHeapBytes() >> 20);
  }

  private boolean hasRoom(long growthBytes, int percent) {
    if (workerBytes + growthBytes <= percent * percentBytes) {
      return true;
    }
    if (worker.getIdleReleaseCount() == handledIdleReleaseCount) {
      worker.requestIdleRelease();
    }
    return workerBytes + growthBytes <= NO_GRANTS_PERCENT * percentBytes
        && worker.getNonIdleBytes() - worker.getCopyBytes() + growthBytes <= percent * percentBytes;
  }

  Set<Activation> listLargeActivations() {
    return largeActivations;
  }

  /** Returns the size of the worker's objects, without copies and those known to be idle. */
  long getUsedBytes() {
    publishIfDue();
    return Math.max(0, Math.min(workerBytes, worker.getNonIdleBytes()) - worker.getCopyBytes());
  }

  /** Returns the size of the worker's objects from which the first may not grow. */
  long getLimitBytes() {
    return LARGE_OBJECT_PERCENT * percentBytes;
  }

  long getWorkerHeapBytes() {
    return worker.getHeapBytes();
  }

  /** Returns whether {@code addedBytes} leave the heap well below the first limit. */
  boolean hasSpareBytes(long addedBytes) {
    publishIfDue();
    return workerBytes + addedBytes <= SPARE_PERCENT * percentBytes;
  }

  boolean acceptsObjects() {
    publishIfDue();
    return workerBytes <= NO_GRANTS_PERCENT * percentBytes;
  }

  /** Removes the objects of a stopped executor from the worker's account. */
  void close() {
    updateIdleActivations(List.of());
    loadReservations.values().forEach(worker::releaseLoad);
    loadReservations.clear();
    worker.addBytes(-publishedBytes);
    publishedBytes = 0;
  }

  private void publishIfDue() {
    if (Math.abs(unpublishedBytes) > MAX_UNPUBLISHED_BYTES
        || clock.getNanoTime() - lastPublishNanos > PUBLISH_INTERVAL_NANOS) {
      workerBytes = worker.addBytes(unpublishedBytes);
      publishedBytes += unpublishedBytes;
      unpublishedBytes = 0;
      lastPublishNanos = clock.getNanoTime();
    }
  }
}
