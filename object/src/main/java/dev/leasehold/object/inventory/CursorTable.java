package dev.leasehold.object.inventory;

import dev.leasehold.object.inventory.LedgerChange.PutItem;
import dev.leasehold.script.PageRequest;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The earlier positions of items that have left an inventory, so that a listing can continue after
 * one of them, also if it has returned.
 *
 * <p>The latest removals are stored with the object. A busy holder replaces those within a second,
 * and an item that has returned has several positions, so the ends of recent pages are kept too, in
 * memory only: a query cannot write.
 */
final class CursorTable {
  private static final int MIN_REMOVAL_COUNT = 16;
  private static final int MAX_ENTRY_COUNT = 256;

  /** The lowest and highest sequence that a cursor may denote. */
  private record SequenceRange(long first, long last) {
    SequenceRange(long sequence) {
      this(sequence, sequence);
    }

    SequenceRange mergeWith(@Nullable SequenceRange other) {
      return other == null
          ? this
          : new SequenceRange(Math.min(first, other.first), Math.max(last, other.last));
    }
  }

  private record PageEnd(String item, @Nullable String caller, String handlerName) {
    PageEnd(String item, PageRequest request) {
      this(item, request.caller(), request.handlerName());
    }
  }

  // Both have their oldest entry first.
  private final LinkedHashMap<String, SequenceRange> removals = new LinkedHashMap<>(2);
  private final LinkedHashMap<PageEnd, Long> pageEnds = new LinkedHashMap<>(2);
  private long maxForgottenSequence;

  /** Keeps about as many removals as the holder has items, to bound their share of a snapshot. */
  void addRemoval(String item, long sequence, int itemCount) {
    removals.putLast(item, new SequenceRange(sequence).mergeWith(removals.get(item)));
    while (removals.size() > Math.clamp(itemCount, MIN_REMOVAL_COUNT, MAX_ENTRY_COUNT)) {
      maxForgottenSequence =
          Math.max(maxForgottenSequence, removals.pollFirstEntry().getValue().last());
    }
  }

  void addPageEnd(PutItem entry, PageRequest request, int itemCount) {
    pageEnds.putLast(new PageEnd(entry.item(), request), entry.sequence());
    if (pageEnds.size() > Math.min(itemCount, MAX_ENTRY_COUNT)) {
      pageEnds.pollFirstEntry();
    }
  }

  /**
   * Records that {@code request} has listed {@code entry}, if the item had another position before.
   */
  void updatePageEnd(PutItem entry, PageRequest request, int itemCount) {
    // A return takes two moves.
    if (entry.moveCount() >= 2
        && (removals.containsKey(entry.item())
            || (!pageEnds.isEmpty() && pageEnds.containsKey(new PageEnd(entry.item(), request))))) {
      addPageEnd(entry, request, itemCount);
    }
  }

  /**
   * Removes and returns the sequence at which the request's caller and function listed {@code
   * item}.
   */
  @Nullable Long takePageEnd(String item, PageRequest request) {
    return pageEnds.remove(new PageEnd(item, request));
  }

  /**
   * Returns the sequence after which an unknown listing continues.
   *
   * @throws IllegalArgumentException if the possible positions of {@code after} give different
   *     pages
   */
  long resolveCursor(String after, @Nullable String type, Inventory inventory) {
    SequenceRange range = findSequences(after, inventory.getEntry(after));
    Iterator<PutItem> candidates = inventory.getEntriesAfter(range.first(), type).iterator();
    if (candidates.hasNext() && candidates.next().sequence() < range.last()) {
      String problem =
          range.first() == 0
              ? "is neither in the inventory nor among the items that left it recently"
              : "has left the inventory and returned, so its position is ambiguous";
      throw new IllegalArgumentException(
          "after (" + after + ") " + problem + "; list from the start again");
    }
    return range.last();
  }

  /**
   * Returns where {@code item} may have ended a page of an unknown listing.
   *
   * @param entry the item's entry, or null if it is not held
   */
  private SequenceRange findSequences(String item, @Nullable PutItem entry) {
    SequenceRange stored = removals.get(item);
    if (entry != null) {
      stored = new SequenceRange(entry.sequence()).mergeWith(stored);
    }
    SequenceRange listed = null;
    for (Map.Entry<PageEnd, Long> pageEnd : pageEnds.entrySet()) {
      if (pageEnd.getKey().item().equals(item)) {
        listed = new SequenceRange(pageEnd.getValue()).mergeWith(listed);
      }
    }
    if (listed != null) {
      // Another listing's page end does not show that the latest position was never listed.
      return stored == null ? listed : new SequenceRange(stored.last()).mergeWith(listed);
    }
    return stored == null ? new SequenceRange(0, maxForgottenSequence) : stored;
  }

  /** Returns the first position of each item that has several, and then the last one of all. */
  List<LedgerChange.AddRemovals> takeSnapshot() {
    Map<String, Long> firstSequences = new LinkedHashMap<>();
    Map<String, Long> lastSequences = new LinkedHashMap<>();
    removals.forEach(
        (item, range) -> {
          if (range.first() < range.last()) {
            firstSequences.put(item, range.first());
          }
          lastSequences.put(item, range.last());
        });
    var last = new LedgerChange.AddRemovals(lastSequences, maxForgottenSequence);
    return firstSequences.isEmpty()
        ? List.of(last)
        : List.of(new LedgerChange.AddRemovals(firstSequences, 0), last);
  }

  /** Returns the highest sequence that {@code snapshot} mentions. */
  long loadSnapshot(LedgerChange.AddRemovals snapshot) {
    maxForgottenSequence = Math.max(maxForgottenSequence, snapshot.maxForgottenSequence());
    snapshot.sequences().forEach((item, sequence) -> addRemoval(item, sequence, MAX_ENTRY_COUNT));
    return snapshot.sequences().values().stream().reduce(maxForgottenSequence, Math::max);
  }
}
