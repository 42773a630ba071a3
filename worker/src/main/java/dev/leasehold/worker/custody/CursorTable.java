package dev.leasehold.worker.custody;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The positions of items that have left an inventory, so that a listing can continue after one of
 * them.
 *
 * <p>The latest departures are stored with the object. A busy holder replaces those within a
 * second, so the ends of recent pages are kept too, in memory only: a query cannot write.
 */
final class CursorTable {
  private static final int MIN_DEPARTURE_COUNT = 16;
  private static final int MAX_ENTRY_COUNT = 256;

  // Both map an item to its sequence, oldest entry first.
  private final LinkedHashMap<String, Long> departures = new LinkedHashMap<>(2);
  private final LinkedHashMap<String, Long> pageEnds = new LinkedHashMap<>(2);

  private long maxForgottenSequence;

  /**
   * Keeps about as many departures as the holder has items, so that they at most double a snapshot.
   */
  void addDeparture(String item, long sequence, int itemCount) {
    departures.putLast(item, Math.max(sequence, departures.getOrDefault(item, 0L)));
    while (departures.size() > Math.clamp(itemCount, MIN_DEPARTURE_COUNT, MAX_ENTRY_COUNT)) {
      maxForgottenSequence = Math.max(maxForgottenSequence, departures.pollFirstEntry().getValue());
    }
  }

  void addPageEnd(String item, long sequence, int itemCount) {
    pageEnds.putLast(item, sequence);
    if (pageEnds.size() > Math.min(itemCount, MAX_ENTRY_COUNT)) {
      pageEnds.pollFirstEntry();
    }
  }

  @Nullable Long findSequence(String item) {
    Long sequence = departures.get(item);
    return sequence == null ? pageEnds.get(item) : sequence;
  }

  /**
   * Returns an upper bound of the sequence of every departed item that {@link #findSequence} does
   * not know.
   */
  long getMaxForgottenSequence() {
    return maxForgottenSequence;
  }

  CustodyChange.AddDepartures takeSnapshot() {
    return new CustodyChange.AddDepartures(new LinkedHashMap<>(departures), maxForgottenSequence);
  }

  /** Returns the highest sequence that {@code snapshot} mentions. */
  long loadSnapshot(CustodyChange.AddDepartures snapshot) {
    maxForgottenSequence = Math.max(maxForgottenSequence, snapshot.maxForgottenSequence());
    snapshot.sequences().forEach((item, sequence) -> addDeparture(item, sequence, MAX_ENTRY_COUNT));
    return snapshot.sequences().values().stream().reduce(maxForgottenSequence, Math::max);
  }
}
