package dev.leasehold.store.group;

import java.util.Arrays;

/**
 * The median of the voters' wall clocks.
 *
 * @param earliestMillis a time that a majority of the clocks has reached, or 0 if none is known
 * @param uncertaintyMillis how much later the median is if every unknown clock is ahead
 */
public record StoreTime(long earliestMillis, long uncertaintyMillis) {
  /** {@code timesMillis} has one element per voter, which is 0 if its clock is unknown. */
  public static StoreTime computeMedian(long... timesMillis) {
    long[] known = Arrays.stream(timesMillis).filter(time -> time != 0).sorted().toArray();
    int latestIndex = (timesMillis.length - 1) / 2;
    int earliestIndex = latestIndex - (timesMillis.length - known.length);
    return earliestIndex < 0
        ? new StoreTime(0, 0)
        : new StoreTime(known[earliestIndex], known[latestIndex] - known[earliestIndex]);
  }
}
