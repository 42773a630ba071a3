package dev.leasehold.worker.executor;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO queue of activations that prefetches their memory in groups. An object runs about once a
 * second, so each pointer on the way to its state is a cache miss. See
 * journal/measurements/0.1.0/cache-misses.md.
 *
 * <p>A turn cannot be interrupted, so a visit may outlast many others. An activation with further
 * inputs therefore stays first until it has run as long as the mean visit of the last round, or of
 * those with further inputs if that is longer. That prolongs a round by at most the time of the
 * last round's visits.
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
    TICK_MESSAGES,

    /** Signals and frames. */
    VOLATILE
  }

  private static final int GROUP_SIZE = 16;

  private final ArrayDeque<Activation> activations = new ArrayDeque<>();
  private final Kind kind;
  private final ToLongFunction<Activation> visitor;
  private int prefetchedCount;
  private long quantumNanos;

  /** The sum of each activation's final visit in the current round. */
  private long roundNanos;

  // The part of the current round that belongs to activations with further inputs.
  private long backlogNanos;
  private int backlogVisitCount;

  /** The time by which repeated visits may still prolong the current round. */
  private long remainingExtensionNanos;

  private int roundVisitCount;
  private int roundSize;
  private @Nullable Activation visited;
  private boolean isVisitedQueued;

  /** The time of the consecutive visits to the first activation. */
  private long usedNanos;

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
    if (!activation.enterQueue(kind)) {
      return false;
    }
    if (activation.equals(visited)) {
      isVisitedQueued = true;
    } else {
      activations.addLast(activation);
    }
    return true;
  }

  Activation getFirst() {
    return activations.getFirst();
  }

  @Override
  public long runNext() {
    if (activations.isEmpty()) {
      return 0;
    }
    if (prefetchedCount == 0) {
      prefetchGroup();
    }
    prefetchedCount--;
    Activation activation = activations.removeFirst();
    activation.leaveQueue(kind);
    visited = activation;
    isVisitedQueued = false;
    long costNanos = visitor.applyAsLong(activation);
    visited = null;
    endVisit(activation, costNanos);
    return costNanos;
  }

  private void endVisit(Activation activation, long costNanos) {
    usedNanos += costNanos;
    // TickQueues relies on the first activation having waited longest.
    if (isVisitedQueued
        && kind != Kind.TICKS
        && usedNanos + costNanos <= quantumNanos
        && costNanos <= remainingExtensionNanos) {
      remainingExtensionNanos -= costNanos;
      activations.addFirst(activation);
      prefetchedCount++;
      return;
    }
    usedNanos = 0;
    if (isVisitedQueued) {
      activations.addLast(activation);
      backlogNanos += costNanos;
      backlogVisitCount++;
    }
    roundNanos += costNanos;
    if (++roundVisitCount >= roundSize) {
      roundSize = activations.size();
      quantumNanos =
          Math.max(
              roundNanos / Math.max(roundVisitCount, roundSize),
              backlogNanos / Math.max(1, backlogVisitCount));
      remainingExtensionNanos = roundNanos;
      backlogNanos = 0;
      backlogVisitCount = 0;
      roundNanos = 0;
      roundVisitCount = 0;
    }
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
