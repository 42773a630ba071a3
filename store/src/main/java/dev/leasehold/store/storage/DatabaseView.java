package dev.leasehold.store.storage;

import dev.leasehold.store.group.StorageView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;

/**
 * A RocksDB snapshot. Each read holds a reference, so a use after close throws instead of touching
 * freed memory.
 */
final class DatabaseView implements StorageView {
  private final GroupDatabase owner;
  private final RocksDB database;
  private final Consumer<IOException> errorHandler;
  private final Snapshot snapshot;
  private final ReadOptions readOptions;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  DatabaseView(GroupDatabase owner, RocksDB database, Consumer<IOException> errorHandler) {
    this.owner = owner;
    this.database = database;
    this.errorHandler = errorHandler;
    this.snapshot = database.getSnapshot();
    this.readOptions = new ReadOptions().setSnapshot(snapshot);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    changeReferenceCount(1);
    try {
      return database.get(readOptions, key);
    } catch (RocksDBException error) {
      throw reportError(error);
    } finally {
      close();
    }
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    scanRange(fromKey, toKey, /* isBackward= */ false, visitor);
  }

  private void scanRange(
      byte[] fromKey, byte[] toKey, boolean isBackward, BiPredicate<byte[], byte[]> visitor) {
    changeReferenceCount(1);
    try (Slice lowerBound = new Slice(fromKey);
        Slice upperBound = new Slice(toKey);
        ReadOptions options =
            new ReadOptions()
                .setSnapshot(snapshot)
                .setIterateLowerBound(lowerBound)
                .setIterateUpperBound(upperBound);
        RocksIterator iterator = database.newIterator(options)) {
      if (isBackward) {
        iterator.seekToLast();
      } else {
        iterator.seek(fromKey);
      }
      while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
        if (isBackward) {
          iterator.prev();
        } else {
          iterator.next();
        }
      }
      iterator.status();
    } catch (RocksDBException error) {
      throw reportError(error);
    } finally {
      close();
    }
  }

  @Override
  public void scanBackward(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    scanRange(fromKey, toKey, /* isBackward= */ true, visitor);
  }

  private UncheckedIOException reportError(RocksDBException cause) {
    IOException error = GroupDatabase.convertError(cause);
    errorHandler.accept(error);
    return new UncheckedIOException(error);
  }

  @Override
  public StorageView retain() {
    changeReferenceCount(1);
    return this;
  }

  @Override
  public void close() {
    if (changeReferenceCount(-1) == 0) {
      readOptions.close();
      database.releaseSnapshot(snapshot);
      owner.close();
    }
  }

  private int changeReferenceCount(int delta) {
    return referenceCount.accumulateAndGet(
        delta,
        (count, change) -> {
          if (count == 0) {
            throw new IllegalStateException("The storage view is closed");
          }
          return count + change;
        });
  }
}
