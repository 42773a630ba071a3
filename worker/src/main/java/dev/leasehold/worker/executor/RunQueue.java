package dev.leasehold.worker.executor;

import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * A FIFO queue of activations that prefetches their memory in groups. An object runs about once a
 * second, so each pointer on the way to its state is a cache miss. See journal/cache-misses.md.
 */
final class RunQueue {
  private static final int GROUP_SIZE = 16;

  private final ArrayDeque<Activation> activations = new ArrayDeque<>();
  private int prefetchedCount;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing the reads.
  private long sink;

  boolean isEmpty() {
    return activations.isEmpty();
  }

  void addLast(Activation activation) {
    activations.addLast(activation);
  }

  Activation getFirst() {
    return activations.getFirst();
  }

  Activation removeFirst() {
    if (prefetchedCount == 0) {
      prefetchGroup();
    }
    prefetchedCount--;
    return activations.removeFirst();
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
