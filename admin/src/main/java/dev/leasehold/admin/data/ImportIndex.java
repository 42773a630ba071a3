package dev.leasehold.admin.data;

import dev.leasehold.object.bulk.CheckedBatch;
import dev.leasehold.object.bulk.ObjectHistory;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of an import, without their state: who holds what, and in which order they must be
 * written.
 */
final class ImportIndex {
  /** One line. */
  static final class Entry {
    final CheckedBatch.Line line;
    final int lineBytes;
    private final String sourceName;
    private final long lineNumber;

    /**
     * The length of the longest chain of items below this object. Objects are written in ascending
     * order of stage, so an inventory never lists an item that does not exist yet.
     */
    int stage;

    Spool.@Nullable Slice spooledLine;

    /** Null if the runtime file has none, or has one with moves, which take too much memory. */
    @Nullable ObjectHistory history;

    Spool.@Nullable Slice spooledHistory;

    /** Valid after {@link #assignStages}. */
    List<Entry> inventory = List.of();

    /** The index in {@link #listObjectIds}, once that has been called. */
    int idRank;

    private @Nullable Entry holderEntry;
    private int unrankedItemCount;

    Entry(CheckedBatch.Line line, int lineBytes, String sourceName, long lineNumber) {
      this.line = line;
      this.lineBytes = lineBytes;
      this.sourceName = sourceName;
      this.lineNumber = lineNumber;
    }

    void requireKnownTimerMethods() throws IOException {
      if (line.unknownTimerMethod() != null) {
        throw createError(
            "a timer names the method '" + line.unknownTimerMethod() + "', which the type lacks");
      }
    }

    IOException createError(String cause) {
      return LineReader.createLineError(sourceName, lineNumber, cause);
    }
  }

  private final Map<String, Entry> entries = new HashMap<>();

  /** In file order, which is also their order in memory. */
  private final List<Entry> orderedEntries = new ArrayList<>();

  private List<String> sortedIds = List.of();

  /** The items of each holder in file order. A holder need not be in the file. */
  private final Map<String, List<Entry>> inventories = new LinkedHashMap<>();

  /** Adds the next line of the file. */
  void addEntry(Entry entry) throws IOException {
    Entry earlier = entries.putIfAbsent(entry.line.id(), entry);
    if (earlier != null) {
      throw entry.createError(
          "duplicate id: " + entry.line.id() + " is also on line " + earlier.lineNumber);
    }
    orderedEntries.add(entry);
    if (entry.line.holder() != null) {
      inventories.computeIfAbsent(entry.line.holder(), _ -> new ArrayList<>()).add(entry);
    }
  }

  int size() {
    return entries.size();
  }

  List<Entry> getEntries() {
    return orderedEntries;
  }

  /** The IDs are sorted, so that a shard reads and writes adjacent rows of its storage. */
  List<String> listObjectIds() {
    if (sortedIds.size() != size()) {
      String[] ids = orderedEntries.stream().map(entry -> entry.line.id()).toArray(String[]::new);
      int[] order = IntStream.range(0, ids.length).toArray();
      ObjectArrays.parallelQuickSortIndirect(order, ids);
      IntStream.range(0, ids.length)
          .parallel()
          .forEach(rank -> orderedEntries.get(order[rank]).idRank = rank);
      sortedIds = Arrays.stream(order).parallel().mapToObj(index -> ids[index]).toList();
    }
    return sortedIds;
  }

  @Nullable Entry findEntry(String objectId) {
    return entries.get(objectId);
  }

  boolean containsObject(String objectId) {
    return entries.containsKey(objectId);
  }

  Map<String, List<Entry>> getInventories() {
    return inventories;
  }

  List<Entry> getInventory(String holder) {
    return inventories.getOrDefault(holder, List.of());
  }

  /**
   * Computes every stage by a topological sort from items to holders, and refuses a containment
   * cycle.
   */
  void assignStages() throws IOException {
    List<Entry> holders = new ArrayList<>();
    inventories.forEach(
        (holderId, items) -> {
          Entry holder = entries.get(holderId);
          if (holder != null) {
            holders.add(holder);
            holder.inventory = items;
            holder.unrankedItemCount = items.size();
            items.forEach(item -> item.holderEntry = holder);
          }
        });
    for (Entry entry : orderedEntries) {
      if (entry.inventory.isEmpty()) {
        rankHolders(entry);
      }
    }
    for (Entry holder : holders) {
      if (holder.unrankedItemCount > 0) {
        throw holder.createError(
            "containment cycle: " + holder.line.id() + " would contain itself");
      }
    }
  }

  /** Passes the final stage of {@code ranked} on to the holders whose last unranked item it is. */
  private static void rankHolders(Entry ranked) {
    for (Entry item = ranked; item.holderEntry != null; item = item.holderEntry) {
      Entry holder = item.holderEntry;
      holder.stage = Math.max(holder.stage, item.stage + 1);
      if (--holder.unrankedItemCount > 0) {
        return;
      }
    }
  }
}
