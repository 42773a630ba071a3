package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable storage view in memory. Like the real one, it must not be read after its last
 * reference is closed.
 */
final class MemoryStorage implements StorageView {
  private final NavigableMap<byte[], byte[]> entries;
  private Runnable readListener = () -> {};
  private int referenceCount = 1;

  MemoryStorage() {
    this(new TreeMap<>(Arrays::compareUnsigned));
  }

  MemoryStorage(List<ShardResponse.StorageEntry> initialEntries) {
    this();
    initialEntries.forEach(entry -> entries.put(entry.key(), entry.value()));
  }

  private MemoryStorage(NavigableMap<byte[], byte[]> entries) {
    this.entries = entries;
  }

  /** Returns a view of the same entries with its own reference count. */
  MemoryStorage openView() {
    return new MemoryStorage(entries);
  }

  /** As {@link #openView()}; {@code listener} runs at each lookup and scan. */
  MemoryStorage openView(Runnable listener) {
    MemoryStorage view = openView();
    view.readListener = listener;
    return view;
  }

  MemoryStorage writeCheckpoint(Checkpoint checkpoint) {
    checkpoint.finishCapture();
    NavigableMap<byte[], byte[]> copy = new TreeMap<>(entries);
    checkpoint.writeTo(
        new StorageWriter() {
          @Override
          public byte @Nullable [] get(byte[] key) {
            return entries.get(key);
          }

          @Override
          public void put(byte[] key, byte[] value) {
            copy.put(key, value);
          }

          @Override
          public void delete(byte[] key) {
            copy.remove(key);
          }

          @Override
          public void deleteRange(byte[] fromKey, byte[] toKey) {
            copy.subMap(fromKey, toKey).clear();
          }
        });
    return new MemoryStorage(copy);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    checkOpen();
    readListener.run();
    return entries.get(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    visitEntries(entries.subMap(fromKey, toKey), visitor);
  }

  @Override
  public void scanBackward(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    visitEntries(entries.subMap(fromKey, true, toKey, false).descendingMap(), visitor);
  }

  private void visitEntries(Map<byte[], byte[]> range, BiPredicate<byte[], byte[]> visitor) {
    checkOpen();
    readListener.run();
    for (Map.Entry<byte[], byte[]> entry : range.entrySet()) {
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public StorageView retain() {
    checkOpen();
    referenceCount++;
    return this;
  }

  @Override
  public void close() {
    checkOpen();
    referenceCount--;
  }

  private void checkOpen() {
    if (referenceCount == 0) {
      throw new IllegalStateException("The storage view is closed");
    }
  }
}
