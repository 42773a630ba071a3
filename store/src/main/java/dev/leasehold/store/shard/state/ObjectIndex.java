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

  /** 0 in an empty slot. */
  private int[] hashes = new int[64];

  private @Nullable StoredObject[] objects = new StoredObject[hashes.length];
  private int size;

  @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing prefetching reads.
  private long sink;

  @Nullable StoredObject findObject(ObjectKey key) {
    int hash = key.computeHash();
    for (int slot = findSlot(hash, hash); ; slot = findSlot(hash, slot + 1)) {
      StoredObject object = objects[slot];
      if (object == null || object.hasKey(key)) {
        return object;
      }
    }
  }

  void prefetchObjects(List<ObjectKey> keys, int startIndex, int endIndex) {
    long sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      int slot = keys.get(index).computeHash() & (hashes.length - 1);
      sum += hashes[slot] + (objects[slot] == null ? 0L : 1L);
    }
    for (int index = startIndex; index < endIndex; index++) {
      int hash = keys.get(index).computeHash();
      StoredObject object = objects[findSlot(hash, hash)];
      if (object != null) {
        sum += object.readCacheLines();
      }
    }
    sink = sum;
  }

  /** Adds an object whose key is absent. */
  void addObject(StoredObject object) {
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
