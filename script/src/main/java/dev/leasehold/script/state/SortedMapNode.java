package dev.leasehold.script.state;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * A {@code SortedMap}. Java orders strings by UTF-16 code units, as JavaScript's {@code <} does.
 */
@SuppressWarnings("ReferenceEquality") // Nodes and script values have identity.
public final class SortedMapNode extends Node {
  private static final int PUT = 1;
  private static final int DELETE = 2;

  private static final int MIN_CACHED_SIZE = 3;

  /** Only a reader that fills a new or cleared node modifies this directly. */
  final TreeMap<String, Object> entries = new TreeMap<>();

  /** A table of {@link EntryCache}. Lookups fill it, so no operation visits all entries. */
  private @Nullable Object @Nullable [] cache;

  /** The number of entries that a {@link PartialState} lacks. */
  int omittedCount;

  private @Nullable RankIndex ranks;

  public int size() {
    recordAccess();
    return getPositionCount();
  }

  @Override
  int getPositionCount() {
    return entries.size() + omittedCount;
  }

  /** Counts as a read of all entries. */
  Map<String, Object> getEntries() {
    if (reads != null && reads.recordAccess()) {
      entries.forEach(reads::recordEntry);
    }
    return entries;
  }

  public @Nullable Object get(String key) {
    Object value = findValue(key);
    recordEntry(key, value);
    return value;
  }

  private void recordEntry(String key, @Nullable Object value) {
    if (reads != null) {
      reads.recordEntry(key, value);
    }
  }

  private @Nullable Object findValue(String key) {
    Object cached = cache == null ? null : EntryCache.findValue(cache, key);
    if (cached != null) {
      return cached;
    }
    // The cache gets the tree's own key, so that it retains no second copy.
    Map.Entry<String, Object> entry = entries.ceilingEntry(key);
    if (entry == null || !entry.getKey().equals(key)) {
      return null;
    }
    if (cache == null && entries.size() >= MIN_CACHED_SIZE) {
      cache = EntryCache.createTable(entries.size());
    }
    updateCache(entry.getKey(), entry.getValue());
    return entry.getValue();
  }

  void clearEntries() {
    entries.clear();
    omittedCount = 0;
    ranks = null;
    cache = null;
  }

  /**
   * Sets the value of {@code key} or, if {@code value} is null, deletes it. Returns whether it
   * existed.
   */
  public boolean put(Transaction transaction, String key, @Nullable Object value) {
    Transaction.reserveStack();
    Object original = entries.get(key);
    recordEntry(key, original);
    if (transaction.beginChange(this) instanceof MapChange change
        && !change.originals.containsKey(key)) {
      transaction.preserveEntry(this, key, original);
      change.originals.put(key, original);
    }
    storeEntry(key, value);
    return original != null;
  }

  private void storeEntry(String key, @Nullable Object value) {
    int previousSize = entries.size();
    if (value == null) {
      entries.remove(key);
    } else {
      entries.put(key, value);
    }
    updateCache(key, value);
    updateRanks(key, previousSize);
  }

  private void updateRanks(String key, int previousSize) {
    if (ranks != null && entries.size() != previousSize) {
      ranks.adjustCount(key, entries.size() - previousSize);
    }
  }

  /**
   * Counts the keys below {@code key}, or with {@code reverse} above it. No entry is recorded as
   * read, so a replay must not call it.
   */
  public int getRank(String key, boolean reverse) {
    if (ranks == null) {
      ranks = new RankIndex(entries);
    }
    int count = ranks.countKeysBelow(key);
    return reverse ? entries.size() - count - (entries.containsKey(key) ? 1 : 0) : count;
  }

  private void updateCache(String key, @Nullable Object value) {
    if (cache != null && EntryCache.hasSuitableSize(cache, entries.size())) {
      EntryCache.putValue(cache, key, value);
    } else if (cache != null) {
      cache = null;
    }
  }

  /** Iterates over the entries with {@code from <= key < to}. A null bound is open. */
  public Iterator<Map.Entry<String, Object>> iterateRange(
      @Nullable String from, @Nullable String to, boolean reverse) {
    if (from != null && to != null && from.compareTo(to) >= 0) {
      return Collections.emptyIterator();
    }
    NavigableMap<String, Object> range = from == null ? entries : entries.tailMap(from, true);
    range = to == null ? range : range.headMap(to, false);
    var ordered = (reverse ? range.descendingMap() : range).entrySet();
    if (reads == null || !reads.recordAccess()) {
      return ordered.iterator();
    }
    // This iterator already records an entry in hasNext.
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(ordered.iterator(), 0), false)
        .peek(entry -> recordEntry(entry.getKey(), entry.getValue()))
        .iterator();
  }

  @Override
  public void visitEntries(EntryVisitor visitor) {
    int index = 0;
    for (Map.Entry<String, Object> entry : getEntries().entrySet()) {
      Object replacement = visitor.visit(entry.getKey(), index++, entry.getValue());
      if (replacement != entry.getValue()) {
        entry.setValue(requireNonNull(replacement));
        updateCache(entry.getKey(), replacement);
      }
    }
  }

  @Override
  Change createChange() {
    return new MapChange();
  }

  @Override
  boolean skipOperands(int code, ValueDecoder decoder) {
    decoder.readString();
    return code == PUT;
  }

  @Override
  void applyOperations(Transaction transaction, ValueDecoder decoder) {
    for (int code = decoder.readInt(); code != Change.END; code = decoder.readInt()) {
      put(transaction, decoder.readString(), code == PUT ? decoder.readValue() : null);
    }
  }

  private final class MapChange extends Change {
    /** Null for a key that did not exist. */
    final Map<String, @Nullable Object> originals = new LinkedHashMap<>(4);

    @Override
    Node getNode() {
      return SortedMapNode.this;
    }

    @Override
    boolean hasKeyChanges() {
      return originals.containsValue(null) || !entries.keySet().containsAll(originals.keySet());
    }

    @Override
    void forEachKey(Consumer<@Nullable String> visitor) {
      originals.keySet().forEach(visitor);
    }

    @Override
    void scanAmounts(AmountScanner scanner) {
      originals.forEach(
          (key, original) -> scanner.compareValues(getNode(), key, original, entries.get(key)));
    }

    @Override
    void undo() {
      originals.forEach(SortedMapNode.this::storeEntry);
    }

    @Override
    void encode(DeltaEncoder encoder) {
      originals.forEach((key, original) -> encodeEntry(encoder, key, original));
    }

    private void encodeEntry(DeltaEncoder encoder, String key, @Nullable Object original) {
      int previousSize = entries.size();
      Object value =
          entries.computeIfPresent(
              key, (_, written) -> encoder.importEntry(SortedMapNode.this, key, 0, written));
      updateRanks(key, previousSize);
      updateCache(key, value);
      if (Objects.equals(value, original)) {
        return;
      }
      recordRemoval(key, original);
      encoder.writeInt(value == null ? DELETE : PUT);
      encoder.writeString(key);
      if (value != null) {
        recordAddition(key, value);
        encoder.writeEntryValue(key, 0, value);
      }
    }
  }
}
