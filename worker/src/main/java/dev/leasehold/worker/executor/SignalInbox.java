package dev.leasehold.worker.executor;

import dev.leasehold.protocol.object.Signal;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The signals that wait for one object. Callers take turns, and the one with the most memory loses
 * its oldest signal when the inbox is full, so a flood delays and displaces only its sender.
 */
final class SignalInbox {
  private static final int MAX_BYTES = 4 << 20;

  /** A signal that has waited this long behind those of its own caller is outdated. */
  private static final long MAX_DELAY_NANOS = 1_000_000_000L;

  private record Entry(Signal signal, long arrivalNanos) {}

  private static final class Sender {
    final String caller;
    final ArrayDeque<Entry> entries = new ArrayDeque<>(2);
    long heapBytes;

    Sender(String caller) {
      this.caller = caller;
    }
  }

  private final String objectId;
  private final LongAdder droppedCount;
  private final Map<String, Sender> sendersByCaller = new HashMap<>();

  /** The next one runs first. None is empty. */
  private final ArrayDeque<Sender> senders = new ArrayDeque<>(2);

  private long heapBytes;

  SignalInbox(String objectId, LongAdder droppedCount) {
    this.objectId = objectId;
    this.droppedCount = droppedCount;
  }

  boolean isEmpty() {
    return heapBytes == 0;
  }

  long getHeapBytes() {
    return heapBytes;
  }

  void addSignal(Signal signal, long nowNanos) {
    Sender sender = sendersByCaller.get(signal.caller());
    if (sender == null) {
      sender = new Sender(signal.caller());
      sendersByCaller.put(sender.caller, sender);
      senders.addLast(sender);
    }
    sender.entries.addLast(new Entry(signal, nowNanos));
    sender.heapBytes += signal.estimateHeapBytes();
    heapBytes += signal.estimateHeapBytes();
    if (heapBytes > MAX_BYTES) {
      shrinkLongQueues();
    }
  }

  /**
   * Returns the next signal, or null.
   *
   * @param runnableSinceNanos the end of the object's latest wait that had another cause than load
   */
  @Nullable Signal pollSignal(long nowNanos, long runnableSinceNanos) {
    Sender sender = senders.pollFirst();
    if (sender == null) {
      return null;
    }
    // The object's own signals complete its durable turns.
    while (sender.entries.size() > 1
        && Math.min(
                nowNanos - sender.entries.getFirst().arrivalNanos(), nowNanos - runnableSinceNanos)
            > MAX_DELAY_NANOS
        && !sender.caller.equals(objectId)) {
      dropSignal(sender);
    }
    Signal signal = removeSignal(sender);
    if (sender.entries.isEmpty()) {
      sendersByCaller.remove(sender.caller);
    } else {
      senders.addLast(sender);
    }
    return signal;
  }

  /** Lists the waiting signals, those of each caller in order. */
  List<Signal> listSignals() {
    return senders.stream().flatMap(sender -> sender.entries.stream()).map(Entry::signal).toList();
  }

  /** Frees a quarter, so that the sorting is rare, by halving the longest queues. */
  private void shrinkLongQueues() {
    PriorityQueue<Sender> longestFirst =
        new PriorityQueue<>(
            Comparator.comparingLong((Sender sender) -> sender.heapBytes).reversed());
    longestFirst.addAll(senders);
    while (heapBytes > MAX_BYTES * 3 / 4) {
      Sender sender = longestFirst.remove();
      for (int count = Math.ceilDiv(sender.entries.size(), 2); count > 0; count--) {
        dropSignal(sender);
      }
      longestFirst.add(sender);
    }
    senders.removeIf(
        sender -> sender.entries.isEmpty() && sendersByCaller.remove(sender.caller) != null);
  }

  private void dropSignal(Sender sender) {
    removeSignal(sender);
    droppedCount.increment();
  }

  private Signal removeSignal(Sender sender) {
    Signal signal = sender.entries.removeFirst().signal();
    sender.heapBytes -= signal.estimateHeapBytes();
    heapBytes -= signal.estimateHeapBytes();
    return signal;
  }
}
