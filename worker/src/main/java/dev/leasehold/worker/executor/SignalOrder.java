package dev.leasehold.worker.executor;

import dev.leasehold.protocol.object.Signal;
import dev.leasehold.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/**
 * Keeps the order of the signals between two objects when the sender changes its owner, whose
 * signals take another route. The sender numbers them, and its first one under a new epoch names
 * its predecessor. The receiver holds that one until the predecessor has arrived, and drops any
 * that arrives after a later one.
 */
final class SignalOrder {
  /** The receiver gives up a predecessor after this long. */
  private static final long HOLD_TIMEOUT_NANOS = 1_000_000_000L;

  /** A signal waits at most about this long for a route. */
  private static final long MAX_TRANSIT_MILLIS = 3_000;

  private static final int MAX_HELD_BYTES = 1 << 20;
  private static final int MAX_SENDER_COUNT = 4096;

  /** A number is the epoch, shifted left by this, plus the count of signals in that epoch. */
  private static final int COUNT_BITS = 36;

  /** The latest signal to or from {@code objectId}. */
  record Position(String objectId, long number, long timeMillis) {}

  private final SignalInbox inbox;
  private final LongAdder droppedCount;

  // Both are by the other object's ID, oldest first.
  private final LinkedHashMap<String, Position> sentPositions = new LinkedHashMap<>(2);
  private final LinkedHashMap<String, Position> receivedPositions = new LinkedHashMap<>(2);

  /** By caller. The first signal of each queue lacks its predecessor. */
  private final Map<String, ArrayDeque<Signal>> heldSignals = new HashMap<>(2);

  private long heldBytes;
  private long sentCount;

  SignalOrder(SignalInbox inbox, LongAdder droppedCount) {
    this.inbox = inbox;
    this.droppedCount = droppedCount;
  }

  /** Returns {@code addressed} with its number, for sending under {@code epoch}. */
  Signal.Addressed assignNumber(Signal.Addressed addressed, long epoch, long nowMillis) {
    forgetDeliveredSignals(nowMillis);
    String target = addressed.objectId();
    long number = (epoch << COUNT_BITS) + ++sentCount;
    Position previous = sentPositions.putLast(target, new Position(target, number, nowMillis));
    return new Signal.Addressed(
        target,
        addressed
            .signal()
            .withNumbers(
                number,
                previous != null && previous.number() >>> COUNT_BITS < epoch
                    ? previous.number()
                    : 0));
  }

  /**
   * Passes {@code signal} to the inbox, now or later, or drops it.
   *
   * @param onTimeout runs after a timer has added signals to the inbox
   */
  void acceptSignal(Signal signal, EventLoop loop, Runnable onTimeout) {
    if (signal.number() == 0) {
      inbox.addSignal(signal, loop.getNanoTime());
      return;
    }
    String caller = signal.caller();
    ArrayDeque<Signal> held = heldSignals.get(caller);
    if (held == null && signal.previousNumber() > getReceivedNumber(caller)) {
      ArrayDeque<Signal> created = new ArrayDeque<>(2);
      heldSignals.put(caller, created);
      holdSignal(created, signal, loop);
      loop.schedule(
          HOLD_TIMEOUT_NANOS,
          () -> {
            if (!created.isEmpty()) {
              releaseSignals(caller, loop.getNanoTime());
              onTimeout.run();
            }
          });
    } else if (held != null && signal.number() > held.getFirst().number()) {
      holdSignal(held, signal, loop);
    } else {
      deliverSignal(signal, loop.getNanoTime());
      if (held != null && signal.number() >= held.getFirst().previousNumber()) {
        releaseSignals(caller, loop.getNanoTime());
      }
    }
  }

  /** Passes every held signal to the inbox. */
  void releaseAllSignals(long nowNanos) {
    List.copyOf(heldSignals.keySet()).forEach(caller -> releaseSignals(caller, nowNanos));
  }

  /** Lists the latest signal to each object that may not have received it yet. */
  List<Position> listSentPositions(long nowMillis) {
    forgetDeliveredSignals(nowMillis);
    return List.copyOf(sentPositions.values());
  }

  List<Position> listReceivedPositions() {
    return List.copyOf(receivedPositions.values());
  }

  /** Continues the order of the object's previous owner. */
  void adoptPositions(List<Position> sent, List<Position> received) {
    sent.forEach(position -> sentPositions.put(position.objectId(), position));
    received.forEach(position -> receivedPositions.put(position.objectId(), position));
  }

  private void forgetDeliveredSignals(long nowMillis) {
    while (!sentPositions.isEmpty()
        && nowMillis - sentPositions.firstEntry().getValue().timeMillis() > MAX_TRANSIT_MILLIS) {
      sentPositions.pollFirstEntry();
    }
  }

  private long getReceivedNumber(String caller) {
    Position position = receivedPositions.get(caller);
    return position == null ? 0 : position.number();
  }

  private void holdSignal(ArrayDeque<Signal> held, Signal signal, EventLoop loop) {
    held.addLast(signal);
    heldBytes += signal.estimateHeapBytes();
    if (heldBytes > MAX_HELD_BYTES) {
      releaseSignals(signal.caller(), loop.getNanoTime());
    }
  }

  private void releaseSignals(String caller, long nowNanos) {
    ArrayDeque<Signal> held = heldSignals.remove(caller);
    while (held != null && !held.isEmpty()) {
      heldBytes -= held.getFirst().estimateHeapBytes();
      deliverSignal(held.removeFirst(), nowNanos);
    }
  }

  private void deliverSignal(Signal signal, long nowNanos) {
    if (signal.number() <= getReceivedNumber(signal.caller())) {
      droppedCount.increment();
      return;
    }
    receivedPositions.putLast(signal.caller(), new Position(signal.caller(), signal.number(), 0));
    if (receivedPositions.size() > MAX_SENDER_COUNT) {
      receivedPositions.pollFirstEntry();
    }
    inbox.addSignal(signal, nowNanos);
  }
}
