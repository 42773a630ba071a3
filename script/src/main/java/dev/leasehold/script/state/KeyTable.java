package dev.leasehold.script.state;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The keys of an {@link ObjectNode}, by slot. Between transactions, an object with at most {@link
 * #MAX_SHARED_KEYS} keys has an immutable table, usually shared with all objects that have the same
 * keys. Any other object has a private table, in which a deleted key keeps its slot until the
 * object is compacted.
 */
public final class KeyTable {
  static final int MAX_SHARED_KEYS = 64;

  /**
   * Direct-mapped and weak, so objects used as dictionaries neither make it grow nor leave their
   * keys in it. A miss costs only memory.
   */
  private static final AtomicReferenceArray<@Nullable WeakReference<KeyTable>> SHARED_TABLES =
      new AtomicReferenceArray<>(1 << 14);

  private final boolean shared;
  private final int hash;
  private String[] keys;
  private int slotCount;
  private @Nullable Object2IntOpenHashMap<String> slotsByKey;
  int deletedCount;

  private KeyTable(String[] keys, boolean shared, int hash) {
    this.keys = keys;
    this.slotCount = keys.length;
    this.shared = shared;
    this.hash = hash;
  }

  /** Takes ownership of {@code keys}, which must be distinct. */
  static KeyTable create(String[] keys) {
    if (keys.length > MAX_SHARED_KEYS) {
      return new KeyTable(keys, false, 0);
    }
    int hash = Arrays.hashCode(keys);
    int index = (hash ^ (hash >>> 14)) & (SHARED_TABLES.length() - 1);
    WeakReference<KeyTable> reference = SHARED_TABLES.get(index);
    KeyTable table = reference == null ? null : reference.get();
    if (table == null || !Arrays.equals(table.keys, keys)) {
      table = new KeyTable(keys, true, hash);
      SHARED_TABLES.lazySet(index, new WeakReference<>(table));
    }
    return table;
  }

  public boolean isShared() {
    return shared;
  }

  public int getSlotCount() {
    return slotCount;
  }

  public String getKey(int slot) {
    return keys[slot];
  }

  /** Returns the keys of a shared table. The caller must not modify them. */
  public String[] getSharedKeys() {
    if (!shared) {
      throw new IllegalStateException("the table is private");
    }
    return keys;
  }

  KeyTable createPrivateCopy() {
    KeyTable copy = new KeyTable(Arrays.copyOf(keys, slotCount), false, 0);
    copy.deletedCount = deletedCount;
    return copy;
  }

  /** Returns the last slot with {@code key}, or -1. */
  public int findSlot(String key) {
    if (slotsByKey == null && slotCount > MAX_SHARED_KEYS) {
      Object2IntOpenHashMap<String> slots = new Object2IntOpenHashMap<>(slotCount);
      for (int slot = 0; slot < slotCount; slot++) {
        slots.put(keys[slot], slot);
      }
      slotsByKey = slots;
    }
    if (slotsByKey != null) {
      return slotsByKey.getOrDefault(key, -1);
    }
    int slot = slotCount - 1;
    while (slot >= 0 && !keys[slot].equals(key)) {
      slot--;
    }
    return slot;
  }

  void appendKey(String key) {
    if (slotCount == keys.length) {
      keys = Arrays.copyOf(keys, slotCount + slotCount / 2 + 4);
    }
    keys[slotCount] = key;
    indexSlot(slotCount++);
  }

  void indexSlot(int slot) {
    if (slotsByKey != null) {
      slotsByKey.put(keys[slot], slot);
    }
  }

  void truncate(int newSlotCount) {
    for (; slotCount > newSlotCount; slotCount--) {
      if (slotsByKey != null) {
        slotsByKey.removeInt(keys[slotCount - 1]);
      }
    }
  }

  /** Shared tables are equal if their keys are; a private table equals only itself. */
  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof KeyTable table
            && shared
            && table.shared
            && Arrays.equals(keys, table.keys));
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
