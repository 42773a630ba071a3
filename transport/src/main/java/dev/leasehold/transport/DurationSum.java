package dev.leasehold.transport;

/** A count and sum of durations. One thread adds; a meter may read them without synchronization. */
public final class DurationSum {
  private long count;
  private long totalNanos;

  public void add(long durationNanos) {
    count++;
    totalNanos += durationNanos;
  }

  public long getCount() {
    return count;
  }

  public long getTotalNanos() {
    return totalNanos;
  }
}
