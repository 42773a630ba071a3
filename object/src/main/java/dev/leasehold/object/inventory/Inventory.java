package dev.leasehold.object.inventory;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.inventory.LedgerChange.PutItem;
import dev.leasehold.protocol.ObjectIds;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The items of one holder. Each ordered index is built on its first use, because most holders never
 * need it.
 */
final class Inventory {
  private static final Comparator<PutItem> BY_ARRIVAL = Comparator.comparingLong(PutItem::sequence);

  private final Map<String, PutItem> entries = new HashMap<>(2);
  private @Nullable NavigableSet<PutItem> arrivalIndex;
  private @Nullable Map<String, NavigableSet<PutItem>> typeIndex;

  int size() {
    return entries.size();
  }

  @Nullable PutItem getEntry(String item) {
    return entries.get(item);
  }

  void putEntry(PutItem entry) {
    removeEntry(entry.item());
    entries.put(entry.item(), entry);
    if (arrivalIndex != null) {
      arrivalIndex.add(entry);
    }
    if (typeIndex != null) {
      addToTypeIndex(typeIndex, entry);
    }
  }

  void removeEntry(String item) {
    PutItem entry = entries.remove(item);
    if (entry == null) {
      return;
    }
    if (arrivalIndex != null) {
      arrivalIndex.remove(entry);
    }
    if (typeIndex != null) {
      requireNonNull(typeIndex.get(ObjectIds.getType(item))).remove(entry);
    }
  }

  /**
   * Returns a view of the entries above {@code sequence}, oldest first. A null {@code type} selects
   * all types.
   */
  Iterable<PutItem> getEntriesAfter(long sequence, @Nullable String type) {
    NavigableSet<PutItem> index = type == null ? getArrivalIndex() : getTypeIndex().get(type);
    return index == null ? List.of() : index.tailSet(new PutItem("", sequence, 0), false);
  }

  /** Returns a view of all entries, in no particular order. */
  Collection<PutItem> getEntries() {
    return entries.values();
  }

  private NavigableSet<PutItem> getArrivalIndex() {
    if (arrivalIndex == null) {
      arrivalIndex = new TreeSet<>(BY_ARRIVAL);
      arrivalIndex.addAll(entries.values());
    }
    return arrivalIndex;
  }

  private Map<String, NavigableSet<PutItem>> getTypeIndex() {
    if (typeIndex == null) {
      typeIndex = new HashMap<>(2);
      for (PutItem entry : entries.values()) {
        addToTypeIndex(typeIndex, entry);
      }
    }
    return typeIndex;
  }

  private static void addToTypeIndex(Map<String, NavigableSet<PutItem>> index, PutItem entry) {
    index
        .computeIfAbsent(ObjectIds.getType(entry.item()), _ -> new TreeSet<>(BY_ARRIVAL))
        .add(entry);
  }
}
