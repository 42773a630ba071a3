package dev.leasehold.store.shard.state;

import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** An ordered key-value table: recent changes in memory, over the latest checkpoint. */
final class OverlayTable {
  private static final int ENTRY_OVERHEAD_BYTES = 80;

  /**
   * For each incomplete checkpoint, and then the next one: changed keys. An empty value is a
   * deletion.
   */
  private final List<NavigableMap<byte[], byte[]>> generations =
      new ArrayList<>(List.of(createMap()));

  private StorageView view;
  private long uncapturedBytes;
  private long capturedBytes;

  OverlayTable(StorageView view) {
    this.view = view;
  }

  /** Returns the memory that completed checkpoints would free. */
  long getUnsavedBytes() {
    return uncapturedBytes + capturedBytes;
  }

  void put(byte[] key, byte[] value) {
    generations.getLast().put(key, value);
    uncapturedBytes += ENTRY_OVERHEAD_BYTES + key.length + value.length;
  }

  void delete(byte[] key) {
    put(key, StorageKeys.EMPTY);
  }

  /** Returns an empty array if {@code key} is absent. */
  byte[] get(byte[] key) {
    byte[] change = findChange(key);
    return change != null ? change : Objects.requireNonNullElse(view.get(key), StorageKeys.EMPTY);
  }

  /** As {@link StorageView#scan}. {@code visitor} must not modify this table. */
  void scan(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    ChangeCursor changes = new ChangeCursor(fromKey, visitor);
    view.scan(
        fromKey,
        toKey,
        (key, value) ->
            changes.visitBefore(key)
                && (findChange(key) != null || changes.visitEntry(key, value)));
    changes.visitBefore(toKey);
  }

  private final class ChangeCursor {
    private final BiPredicate<byte[], byte[]> visitor;
    private byte @Nullable [] nextKey;
    private boolean isOpen = true;

    ChangeCursor(byte[] fromKey, BiPredicate<byte[], byte[]> visitor) {
      this.visitor = visitor;
      nextKey = findChangedKey(fromKey);
    }

    /** Returns false once the visitor has. */
    boolean visitBefore(byte[] endKey) {
      while (isOpen && nextKey != null && Arrays.compareUnsigned(nextKey, endKey) < 0) {
        byte[] key = nextKey;
        nextKey = findChangedKey(StorageKeys.getSuccessor(key));
        visitEntry(key, get(key));
      }
      return isOpen;
    }

    boolean visitEntry(byte[] key, byte[] value) {
      isOpen = value.length == 0 || visitor.test(key, value);
      return isOpen;
    }
  }

  private byte @Nullable [] findChangedKey(byte[] fromKey) {
    return generations.stream()
        .map(changes -> changes.ceilingKey(fromKey))
        .filter(Objects::nonNull)
        .min(Arrays::compareUnsigned)
        .orElse(null);
  }

  private byte @Nullable [] findChange(byte[] key) {
    for (NavigableMap<byte[], byte[]> changes : generations.reversed()) {
      byte[] value = changes.get(key);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  Checkpoint captureCheckpoint() {
    NavigableMap<byte[], byte[]> changes = generations.getLast();
    generations.add(createMap());
    long byteCount = uncapturedBytes;
    capturedBytes += byteCount;
    uncapturedBytes = 0;
    return new Checkpoint() {
      @Override
      public void writeTo(StorageWriter writer) {
        changes.forEach(
            (key, value) -> {
              if (value.length == 0) {
                writer.delete(key);
              } else {
                writer.put(key, value);
              }
            });
      }

      @Override
      public void complete(StorageView newView) {
        view = newView;
        generations.removeFirst();
        capturedBytes -= byteCount;
      }
    };
  }

  private static NavigableMap<byte[], byte[]> createMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }
}
