package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.index.IndexKeys;
import dev.leasehold.store.group.StorageWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The {@link IndexKeys} of the objects in memory, by handle. They are stored in the header's row,
 * and a checkpoint derives the {@link StorageKeys#INDEX} rows from them. The arrays stay empty
 * until an object has keys.
 */
public final class IndexKeyTable {
  /** The index ID and the first 24 bytes of an entry. */
  private static final int SORTED_WORD_COUNT = 4;

  private byte[] @Nullable [] keys = new byte[0][];

  /** What the latest capture, or else the load, found in {@link #keys}. */
  private byte[] @Nullable [] savedKeys = new byte[0][];

  /** The number of the checkpoint that contains, or will contain, the latest change. */
  private int[] generations = {};

  private @Nullable IntConsumer listener;

  /** One object's part of a checkpoint. */
  record Change(byte[] savedKeys, byte[] keys) {}

  public byte[] getKeys(int handle) {
    return handle < keys.length
        ? Objects.requireNonNullElse(keys[handle], IndexKeys.NONE)
        : IndexKeys.NONE;
  }

  public int getGeneration(int handle) {
    return handle < generations.length ? generations[handle] : 0;
  }

  /** Returns a number above every handle that has, or has had, keys. */
  public int getEndHandle() {
    return keys.length;
  }

  /** Replaces the only listener, which gets the handle of each change; null removes it. */
  public void setListener(@Nullable IntConsumer newListener) {
    listener = newListener;
  }

  void loadKeys(int handle, byte[] storedKeys) {
    if (storedKeys.length > 0) {
      ensureCapacity(handle);
      keys[handle] = storedKeys;
      savedKeys[handle] = storedKeys;
    }
  }

  void setKeys(int handle, byte[] newKeys, int generation) {
    ensureCapacity(handle);
    keys[handle] = newKeys;
    generations[handle] = generation;
    if (listener != null) {
      listener.accept(handle);
    }
  }

  void freeHandle(int handle) {
    if (handle < keys.length) {
      keys[handle] = null;
      savedKeys[handle] = null;
      generations[handle] = 0;
    }
  }

  /** Returns null if the object has keys neither now nor in storage. */
  @Nullable Change captureChange(int handle) {
    if (handle >= keys.length || keys[handle] == null) {
      return null;
    }
    Change change =
        new Change(Objects.requireNonNullElse(savedKeys[handle], IndexKeys.NONE), getKeys(handle));
    savedKeys[handle] = keys[handle];
    return change;
  }

  /** Writes the index rows that differ, in nearly ascending order, which suits RocksDB. */
  static void writeRows(
      StorageWriter writer, Int2ObjectMap<Change> changes, IntFunction<String> objectIds) {
    List<byte[]> deletedRows = new ArrayList<>();
    List<byte[]> addedRows = new ArrayList<>();
    for (Int2ObjectMap.Entry<Change> entry : changes.int2ObjectEntrySet()) {
      Change change = entry.getValue();
      if (!Arrays.equals(change.savedKeys(), change.keys())) {
        String objectId = objectIds.apply(entry.getIntKey());
        List<byte[]> savedRows =
            IndexKeys.listRows(StorageKeys.INDEX, objectId, change.savedKeys());
        for (byte[] row : IndexKeys.listRows(StorageKeys.INDEX, objectId, change.keys())) {
          if (!savedRows.removeIf(saved -> Arrays.equals(saved, row))) {
            addedRows.add(row);
          }
        }
        deletedRows.addAll(savedRows);
      }
    }
    sortByPrefix(deletedRows);
    deletedRows.forEach(writer::delete);
    sortByPrefix(addedRows);
    addedRows.forEach(row -> writer.put(row, StorageKeys.EMPTY));
  }

  /** Sorts copies of the prefixes, because a comparison of two rows costs two cache misses. */
  private static void sortByPrefix(List<byte[]> rows) {
    long[][] columns = new long[SORTED_WORD_COUNT + 1][rows.size()];
    for (int index = 0; index < rows.size(); index++) {
      ByteBuffer prefix =
          ByteBuffer.wrap(
              Arrays.copyOfRange(rows.get(index), 1, 1 + SORTED_WORD_COUNT * Long.BYTES));
      for (int column = 0; column < SORTED_WORD_COUNT; column++) {
        // The sort is signed.
        columns[column][index] = prefix.getLong() ^ Long.MIN_VALUE;
      }
      columns[SORTED_WORD_COUNT][index] = index;
    }
    LongArrays.radixSort(columns);
    List<byte[]> unsorted = List.copyOf(rows);
    for (int index = 0; index < rows.size(); index++) {
      rows.set(index, unsorted.get((int) columns[SORTED_WORD_COUNT][index]));
    }
  }

  private void ensureCapacity(int handle) {
    if (handle >= keys.length) {
      int capacity = 2 * Integer.highestOneBit(handle);
      keys = Arrays.copyOf(keys, capacity);
      savedKeys = Arrays.copyOf(savedKeys, capacity);
      generations = Arrays.copyOf(generations, capacity);
    }
  }
}
