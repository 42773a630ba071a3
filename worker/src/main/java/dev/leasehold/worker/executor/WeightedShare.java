package dev.leasehold.worker.executor;

/**
 * Divides time between two kinds of work while both are pending; either gets all that the other
 * leaves. It shares time and not visits, because one visit to a hot object lasts as long as dozens
 * of ticks.
 */
final class WeightedShare implements Work {
  private final Work first;
  private final int firstWeight;
  private final Work second;

  /** The time that {@link #first} may use before {@link #second} runs again. */
  private long firstCreditNanos;

  /** {@code first} gets {@code firstWeight} times as much time as {@code second}. */
  WeightedShare(Work first, int firstWeight, Work second) {
    this.first = first;
    this.firstWeight = firstWeight;
    this.second = second;
  }

  @Override
  public boolean isPending() {
    return first.isPending() || second.isPending();
  }

  @Override
  public long runNext() {
    boolean isFirstPending = first.isPending();
    if (!isFirstPending || !second.isPending()) {
      firstCreditNanos = Math.max(firstCreditNanos, 0);
      return (isFirstPending ? first : second).runNext();
    }
    boolean runsFirst = firstCreditNanos >= 0;
    long costNanos = (runsFirst ? first : second).runNext();
    firstCreditNanos += runsFirst ? -costNanos : firstWeight * costNanos;
    return costNanos;
  }
}
