package dev.leasehold.worker.executor;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.ToLongFunction;

/**
 * A FIFO queue of activations that prefetches their memory in groups. An object runs about once a
 * second, so each pointer on the way to its state is a cache miss. See journal/cache-misses.md.
 */
final class RunQueue implements Work {
  /** An activation is in at most one queue of each kind. */
  enum Kind {
    /** Activations that load, or have a handler or exchange to resume. */
    RESUMPTIONS,
    COMMANDS,
    /** Messages that descend from a client's command, and the steps of exchanges. */
    CLIENT_MESSAGES,
    /** Ticks and timers. */
    TICKS,
    TICK_MESSAGES
  }

  private static final int GROUP_SIZE = 16;

  private final ArrayDeque<Activation> activations = new ArrayDeque<>();
  private final Kind kind;
  private final ToLongFunction<Activation> visitor;
  private int prefetchedCount;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing the reads.
  private long sink;

  /** {@code visitor} returns the cost of its visit, in nanoseconds. */
  RunQueue(Kind kind, ToLongFunction<Activation> visitor) {
    this.kind = kind;
    this.visitor = visitor;
  }

  @Override
  public boolean isPending() {
    return !activations.isEmpty();
  }

  /** Returns false if {@code activation} is queued already. */
  boolean addActivation(Activation activation) {
    return activation.enterQueue(kind) && activations.add(activation);
  }

  Activation getFirst() {
    return activations.getFirst();
  }

  @Override
  public long runNext() {
    if (prefetchedCount == 0) {
      prefetchGroup();
    }
    prefetchedCount--;
    Activation activation = activations.removeFirst();
    activation.leaveQueue(kind);
    return visitor.applyAsLong(activation);
  }

  private void prefetchGroup() {
    prefetchedCount = Math.min(GROUP_SIZE, activations.size());
    Activation[] group = new Activation[prefetchedCount];
    Iterator<Activation> iterator = activations.iterator();
    for (int index = 0; index < group.length; index++) {
      group[index] = iterator.next();
    }
    sink = ActivationPrefetcher.prefetchActivations(group);
  }
}
