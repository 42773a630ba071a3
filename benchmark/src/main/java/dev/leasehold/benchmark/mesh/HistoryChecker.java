package dev.leasehold.benchmark.mesh;

import dev.leasehold.benchmark.load.Violations;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.IntToLongFunction;

/**
 * Checks the counts that all partitions have observed of some shared objects. It merges their
 * {@link AccessHistory} batches by time, and applies them to one {@link CounterModel} per object,
 * as a single generator would have. Its memory does not grow with the length of the run.
 */
final class HistoryChecker {
  /** {@code sequence} keeps the order of one sender's events with equal times. */
  private record QueuedEvent(
      long timeNanos, long sequence, int senderIndex, AccessHistory.Event event) {}

  private final MeshLayout layout;
  private final IntToLongFunction getInitialCount;
  private final Map<Integer, CounterModel> countersByIndex = new HashMap<>();

  /** The least count of each open access, by its sender and ID. */
  private final Map<Long, Long> minCountsByAccess = new HashMap<>();

  private final PriorityQueue<QueuedEvent> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(QueuedEvent::timeNanos)
              .thenComparingLong(QueuedEvent::sequence));

  /** For each partition, the time up to which all its events have arrived. */
  private final long[] completeUntilNanos;

  private long eventCount;

  HistoryChecker(MeshLayout layout, int partitionCount, IntToLongFunction getInitialCount) {
    this.layout = layout;
    this.getInitialCount = getInitialCount;
    completeUntilNanos = new long[partitionCount];
    Arrays.fill(completeUntilNanos, Long.MIN_VALUE);
  }

  void addBatch(int senderIndex, AccessHistory.Batch batch, Violations violations) {
    long minTimeNanos = completeUntilNanos[senderIndex];
    for (AccessHistory.Event event : batch.events()) {
      queue.add(
          new QueuedEvent(
              Math.max(minTimeNanos, event.timeNanos()), eventCount++, senderIndex, event));
    }
    completeUntilNanos[senderIndex] = Math.max(minTimeNanos, batch.endNanos());
    long endNanos = Arrays.stream(completeUntilNanos).min().orElseThrow();
    while (!queue.isEmpty() && queue.element().timeNanos() < endNanos) {
      QueuedEvent next = queue.remove();
      applyEvent(next.senderIndex(), next.event(), violations);
    }
  }

  /** Returns whether the last batch of every partition has been checked. */
  boolean isComplete() {
    return Arrays.stream(completeUntilNanos).allMatch(timeNanos -> timeNanos == Long.MAX_VALUE);
  }

  private void applyEvent(int senderIndex, AccessHistory.Event event, Violations violations) {
    CounterModel counter =
        countersByIndex.computeIfAbsent(
            event.objectIndex(),
            index ->
                new CounterModel(getInitialCount.applyAsLong(index), /* seesAllWrites= */ true));
    long access = (long) event.accessId() * completeUntilNanos.length + senderIndex;
    switch (event.kind()) {
      case READ_BEGIN -> minCountsByAccess.put(access, counter.getObservedCount());
      case WRITE_BEGIN -> minCountsByAccess.put(access, counter.issueWrite(0));
      case ACKNOWLEDGEMENT -> minCountsByAccess.remove(access);
      case WITHDRAWAL -> {
        minCountsByAccess.remove(access);
        counter.withdrawWrite(0);
      }
      case OBSERVATION -> {
        long minCount = Objects.requireNonNullElse(minCountsByAccess.remove(access), 0L);
        if (!counter.observeCount(event.count(), minCount)) {
          violations.add(
              "Across generators: %s showed writeCount %d to generator %d, expected %d to %d"
                  .formatted(
                      layout.formatId(event.objectIndex()),
                      event.count(),
                      senderIndex,
                      minCount,
                      counter.getMaxCount()));
        }
      }
    }
  }
}
