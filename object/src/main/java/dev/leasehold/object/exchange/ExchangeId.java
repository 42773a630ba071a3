package dev.leasehold.object.exchange;

import java.util.Comparator;

/**
 * Identifies an exchange over all its attempts. The natural order is the age that wait-die uses:
 * oldest first.
 */
record ExchangeId(long startTimeMillis, String initiator, long sequence)
    implements Comparable<ExchangeId> {
  private static final Comparator<ExchangeId> BY_AGE =
      Comparator.comparingLong(ExchangeId::startTimeMillis)
          .thenComparing(ExchangeId::initiator)
          .thenComparingLong(ExchangeId::sequence);

  @Override
  public int compareTo(ExchangeId other) {
    return BY_AGE.compare(this, other);
  }

  boolean isOlderThan(ExchangeId other) {
    return compareTo(other) < 0;
  }

  /**
   * Returns the ID that scripts see. The time keeps it unique after an export and import, which
   * resets the sequence.
   */
  @Override
  public String toString() {
    return initiator + "#" + Long.toString(startTimeMillis, Character.MAX_RADIX) + "-" + sequence;
  }
}
