package dev.leasehold.benchmark.mesh;

import org.jspecify.annotations.Nullable;

/** One command's read of, or write to, one object. It updates the local model and the history. */
final class CounterAccess {
  private final CounterModel counter;
  private final @Nullable AccessHistory history;
  private final int objectIndex;
  private final long amount;
  private final long minCount;
  private final int accessId;

  /**
   * Begins the access, before its command is sent.
   *
   * @param history null if no other partition uses the object
   * @param amount 0 for a read
   */
  CounterAccess(
      CounterModel counter, @Nullable AccessHistory history, int objectIndex, long amount) {
    this.counter = counter;
    this.history = history;
    this.objectIndex = objectIndex;
    this.amount = amount;
    minCount = amount == 0 ? counter.getObservedCount() : counter.issueWrite(amount);
    accessId = history == null ? 0 : history.recordBegin(objectIndex, amount != 0);
  }

  /** Ends the access, and returns whether {@code count} is possible as far as is known here. */
  boolean completeWithCount(long count) {
    complete(AccessHistory.Kind.OBSERVATION, count);
    return counter.observeCount(count, minCount);
  }

  /** Ends a write whose reply does not have its number. */
  void completeWithoutCount() {
    complete(AccessHistory.Kind.ACKNOWLEDGEMENT, 0);
  }

  /** Ends a write that is known not to have run. */
  void withdrawWrite() {
    counter.withdrawWrite(amount);
    recordEnd(AccessHistory.Kind.WITHDRAWAL, 0);
  }

  private void complete(AccessHistory.Kind kind, long count) {
    if (amount != 0) {
      counter.acknowledgeWrite(amount);
    }
    recordEnd(kind, count);
  }

  private void recordEnd(AccessHistory.Kind kind, long count) {
    if (history != null) {
      history.recordEnd(kind, objectIndex, accessId, count);
    }
  }
}
