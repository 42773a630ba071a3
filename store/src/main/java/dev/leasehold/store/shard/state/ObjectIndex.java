package dev.leasehold.store.shard.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects in memory by {@link ObjectKey}: a hash table with linear probing.
 *
 * <p>Each lookup misses the processor's cache at the slot and then at the object. {@link
 * #prefetchObjects} overlaps those misses for a whole batch, which a library's map cannot do.
 */
final class ObjectIndex {
  private static final int SLOTS_PER_OBJECT = 2;
  private static final int MAX_GUESS_DISTANCE = 8;

  /** 0 in an empty slot. */
  private int[] hashes = new int[64];

  private @Nullable StoredObject[] objects = new StoredObject[hashes.length];
  private int size;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing prefetching reads.
  private long sink;

  @Nullable StoredObject findObject(ObjectKey key) {
    if (key.guess != null && key.guess.isIndexed && key.guess.hasKey(key)) {
      return key.guess;
    }
    int hash = key.computeHash();
    for (int slot = findSlot(hash, hash); ; slot = findSlot(hash, slot + 1)) {
      StoredObject object = objects[slot];
      if (object == null || object.hasKey(key)) {
        return object;
      }
    }
  }

  /**
   * Sets the {@link ObjectKey#guess} of each key to the object with its hash, without reading that
   * object. Another thread may do this while the table changes, because a lookup verifies the
   * guess.
   */
  void guessObjects(List<? extends ObjectKey> keys, int startIndex, int endIndex) {
    int[] currentHashes = hashes;
    @Nullable StoredObject[] currentObjects = objects;
    int mask = Math.min(currentHashes.length, currentObjects.length) - 1;
    int sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      ObjectKey key = keys.get(index);
      int slot = key.computeHash() & mask;
      sum += currentHashes[slot];
      key.guess = currentObjects[slot];
    }
    // The first loop has no branch, so its cache misses overlap. It has also loaded the hashes.
    for (int index = startIndex; index < endIndex && sum != 0; index++) {
      ObjectKey key = keys.get(index);
      key.guess = null;
      int hash = key.computeHash();
      for (int distance = 0; distance < MAX_GUESS_DISTANCE; distance++) {
        if (currentHashes[(hash + distance) & mask] == hash) {
          key.guess = currentObjects[(hash + distance) & mask];
          break;
        }
      }
    }
  }

  void prefetchObjects(List<? extends ObjectKey> keys, int startIndex, int endIndex) {
    if (keys.get(startIndex).guess == null && keys.get(endIndex - 1).guess == null) {
      guessObjects(keys, startIndex, endIndex);
    }
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      StoredObject object = keys.get(index).guess;
      if (object != null) {
        sum += object.readCacheLines();
      }
    }
    sink = sum;
  }

  /** Adds an object whose key is absent. */
  void addObject(StoredObject object) {
    object.isIndexed = true;
    if (++size * SLOTS_PER_OBJECT > hashes.length) {
      int[] oldHashes = hashes;
      @Nullable StoredObject[] oldObjects = objects;
      hashes = new int[2 * oldHashes.length];
      objects = new StoredObject[hashes.length];
      for (int slot = 0; slot < oldHashes.length; slot++) {
        if (oldHashes[slot] != 0) {
          fillEmptySlot(oldHashes[slot], oldObjects[slot]);
        }
      }
    }
    fillEmptySlot(object.toKey().computeHash(), object);
  }

  /** Removes this instance, if it is present. */
  void removeObject(StoredObject object) {
    int hash = object.toKey().computeHash();
    int slot = findSlot(hash, hash);
    while (!object.equals(objects[slot])) {
      if (hashes[slot] == 0) {
        return;
      }
      slot = findSlot(hash, slot + 1);
    }
    size--;
    object.isIndexed = false;
    int mask = hashes.length - 1;
    // Moves back each later entry of the run whose probe sequence passes the emptied slot.
    for (int next = (slot + 1) & mask; hashes[next] != 0; next = (next + 1) & mask) {
      if (((next - hashes[next]) & mask) >= ((next - slot) & mask)) {
        hashes[slot] = hashes[next];
        objects[slot] = objects[next];
        slot = next;
      }
    }
    hashes[slot] = 0;
    objects[slot] = null;
  }

  List<StoredObject> listObjects() {
    List<StoredObject> list = new ArrayList<>(size);
    for (StoredObject object : objects) {
      if (object != null) {
        list.add(object);
      }
    }
    return list;
  }

  private void fillEmptySlot(int hash, @Nullable StoredObject object) {
    int slot = findSlot(0, hash);
    hashes[slot] = hash;
    objects[slot] = object;
  }

  /** Returns the first slot from {@code start} on that has {@code hash} or is empty. */
  private int findSlot(int hash, int start) {
    int mask = hashes.length - 1;
    int slot = start & mask;
    while (hashes[slot] != hash && hashes[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
