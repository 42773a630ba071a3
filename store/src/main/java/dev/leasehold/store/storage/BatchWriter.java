package dev.leasehold.store.storage;

import dev.leasehold.store.group.StorageWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/** Writes changes in batches of bounded size, without RocksDB's write-ahead log. */
final class BatchWriter implements StorageWriter, AutoCloseable {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final RocksDB database;
  private final DatabaseOptions sharedOptions;
  private final WriteBatch batch = new WriteBatch();
  private final WriteOptions options = new WriteOptions().setDisableWAL(true);
  private long batchBytes;

  private interface Operation {
    void run() throws RocksDBException;
  }

  BatchWriter(RocksDB database, DatabaseOptions sharedOptions) {
    this.database = database;
    this.sharedOptions = sharedOptions;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return database.get(key);
    } catch (RocksDBException error) {
      throw new UncheckedIOException(GroupDatabase.convertError(error));
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    addToBatch(key.length + value.length, () -> batch.put(key, value));
  }

  @Override
  public void delete(byte[] key) {
    addToBatch(key.length, () -> batch.delete(key));
  }

  @Override
  public void deleteRange(byte[] fromKey, byte[] toKey) {
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      addToBatch(fromKey.length + toKey.length, () -> batch.deleteRange(fromKey, toKey));
    }
  }

  private void addToBatch(int byteCount, Operation operation) {
    runOperation(operation);
    batchBytes += byteCount;
    if (batchBytes >= MAX_BATCH_BYTES) {
      flushBatch(/* isLast= */ false);
    }
  }

  void flushBatch(boolean isLast) {
    runOperation(() -> database.write(options, batch));
    runOperation(() -> sharedOptions.limitMemtables(database, isLast));
    batch.clear();
    batchBytes = 0;
  }

  private static void runOperation(Operation operation) {
    try {
      operation.run();
    } catch (RocksDBException error) {
      throw new UncheckedIOException(GroupDatabase.convertError(error));
    }
  }

  @Override
  public void close() {
    batch.close();
    options.close();
  }
}
