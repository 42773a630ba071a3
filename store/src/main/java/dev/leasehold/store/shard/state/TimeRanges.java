package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.CallIdPeriod;
import java.util.ArrayList;
import java.util.List;

/** A superset of the added timestamps of call IDs, as a bounded number of ranges. */
public final class TimeRanges {
  private static final int MAX_RANGE_COUNT = 1024;

  /** Ranges with at most this distance are joined. */
  private static final long MAX_JOINED_GAP_MILLIS = CallIds.RETENTION_MILLIS / 2;

  /** Includes both ends. */
  public record Range(long firstMillis, long lastMillis) {}

  /** Ascending and disjoint. */
  private final List<Range> ranges = new ArrayList<>();

  void addRanges(List<Range> added) {
    added.forEach(range -> addRange(range.firstMillis(), range.lastMillis()));
  }

  void addPeriods(List<CallIdPeriod> periods) {
    periods.forEach(period -> addRange(period.firstMillis(), period.lastMillis()));
  }

  List<CallIdPeriod> listPeriods() {
    return ranges.stream()
        .map(range -> new CallIdPeriod(range.firstMillis(), range.lastMillis()))
        .toList();
  }

  void addRange(long firstMillis, long lastMillis) {
    int index = findFirstReaching(firstMillis - MAX_JOINED_GAP_MILLIS);
    while (index < ranges.size()
        && ranges.get(index).firstMillis() - MAX_JOINED_GAP_MILLIS <= lastMillis) {
      Range joined = ranges.remove(index);
      firstMillis = Math.min(firstMillis, joined.firstMillis());
      lastMillis = Math.max(lastMillis, joined.lastMillis());
    }
    ranges.add(index, new Range(firstMillis, lastMillis));
    if (ranges.size() > MAX_RANGE_COUNT) {
      addRange(ranges.getFirst().firstMillis(), ranges.get(1).lastMillis());
    }
  }

  boolean contains(long timeMillis) {
    int index = findFirstReaching(timeMillis);
    return index < ranges.size() && ranges.get(index).firstMillis() <= timeMillis;
  }

  List<Range> listRanges() {
    return List.copyOf(ranges);
  }

  List<Range> listRangesBefore(long endMillis) {
    return ranges.stream()
        .filter(range -> range.firstMillis() < endMillis)
        .map(range -> new Range(range.firstMillis(), Math.min(range.lastMillis(), endMillis - 1)))
        .toList();
  }

  /** Returns the index of the first range that ends at or after {@code timeMillis}. */
  private int findFirstReaching(long timeMillis) {
    int low = 0;
    for (int high = ranges.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (ranges.get(middle).lastMillis() < timeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
