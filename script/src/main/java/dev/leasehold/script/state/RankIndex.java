package dev.leasehold.script.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;

/**
 * Counts the keys of a sorted map in blocks of consecutive ones, so that a rank needs the counts of
 * the earlier blocks and a walk through one block. A map gets it at its first {@code getRank}.
 */
final class RankIndex {
  private static final int BLOCK_SIZE = 128;

  private final NavigableMap<String, ?> entries;

  /**
   * The lower bound of each block. The first is the empty string, which is below all other keys.
   */
  private final List<String> firstKeys = new ArrayList<>(List.of(""));

  private final IntArrayList counts = new IntArrayList();

  RankIndex(NavigableMap<String, ?> entries) {
    this.entries = entries;
    int count = 0;
    for (String key : entries.keySet()) {
      if (count++ == BLOCK_SIZE) {
        counts.add(BLOCK_SIZE);
        firstKeys.add(key);
        count = 1;
      }
    }
    counts.add(count);
  }

  int countKeysBelow(String key) {
    int block = findBlock(key);
    int count = entries.subMap(firstKeys.get(block), key).size();
    for (int index = 0; index < block; index++) {
      count += counts.getInt(index);
    }
    return count;
  }

  /** Call it after {@code key} was added to the map, with 1, or removed from it, with -1. */
  void adjustCount(String key, int difference) {
    int block = findBlock(key);
    int count = counts.getInt(block) + difference;
    counts.set(block, count);
    if (count == 2 * BLOCK_SIZE) {
      Iterator<String> keys = entries.tailMap(firstKeys.get(block), true).keySet().iterator();
      for (int index = 0; index < BLOCK_SIZE; index++) {
        keys.next();
      }
      firstKeys.add(block + 1, keys.next());
      counts.set(block, BLOCK_SIZE);
      counts.add(block + 1, BLOCK_SIZE);
    } else if (block > 0 && count + counts.getInt(block - 1) <= BLOCK_SIZE) {
      firstKeys.remove(block);
      counts.set(block - 1, counts.getInt(block - 1) + counts.removeInt(block));
    }
  }

  private int findBlock(String key) {
    int position = Collections.binarySearch(firstKeys, key);
    return position >= 0 ? position : -position - 2;
  }
}
