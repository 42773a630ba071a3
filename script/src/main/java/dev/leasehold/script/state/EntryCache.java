package dev.leasehold.script.state;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * A hash table with most entries of a sorted map, in whose tree each level costs three cache
 * misses. A key has a few possible slots, and is left out if they are taken, so colliding keys
 * cannot make it slow.
 */
final class EntryCache {
  private static final int PROBE_COUNT = 6;

  private EntryCache() {}

  /**
   * Returns a table with space for {@code entryCount} entries and some growth. Each key is followed
   * by its value.
   */
  static @Nullable Object[] createTable(int entryCount) {
    return new Object[8 * Integer.highestOneBit(entryCount)];
  }

  static boolean hasSuitableSize(@Nullable Object[] table, int entryCount) {
    return entryCount <= table.length / 4 && entryCount >= table.length / 64;
  }

  /** Returns null if the table lacks {@code key}, which the map may still have. */
  static @Nullable Object findValue(@Nullable Object[] table, String key) {
    int index = findIndex(table, key);
    return index < 0 ? null : table[index + 1];
  }

  /** Sets the value of {@code key} or, if {@code value} is null, removes it. */
  static void putValue(@Nullable Object[] table, String key, @Nullable Object value) {
    int index = findIndex(table, key);
    for (int probe = 0; index < 0 && value != null && probe < PROBE_COUNT; probe++) {
      if (table[computeIndex(table, key, probe)] == null) {
        index = computeIndex(table, key, probe);
        table[index] = key;
      }
    }
    if (index >= 0) {
      table[index + 1] = value;
      if (value == null) {
        table[index] = null;
      }
    }
  }

  private static int findIndex(@Nullable Object[] table, String key) {
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int index = computeIndex(table, key, probe);
      if (table[index] instanceof String candidate
          && candidate.hashCode() == key.hashCode()
          && candidate.equals(key)) {
        return index;
      }
    }
    return -1;
  }

  private static int computeIndex(@Nullable Object[] table, String key, int probe) {
    return (2 * (HashCommon.mix(key.hashCode()) + probe)) & (table.length - 1);
  }
}
