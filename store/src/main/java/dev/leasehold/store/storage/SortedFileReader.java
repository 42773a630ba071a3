package dev.leasehold.store.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;

/**
 * A cursor over a file of a {@link SortedFileWriter}. It verifies each block that it reads, and
 * throws {@link CorruptDataException} if one is damaged.
 */
public final class SortedFileReader implements AutoCloseable {
  static {
    RocksLibrary.loadLibrary();
  }

  private final Path file;
  private final Options options =
      new Options().setTableFormatConfig(new BlockBasedTableConfig().setNoBlockCache(true));
  private final ReadOptions readOptions = new ReadOptions();
  private final SstFileReader reader = new SstFileReader(options);
  private final SstFileReaderIterator iterator;
  private byte @Nullable [] key;

  public SortedFileReader(Path file) throws IOException {
    this.file = file;
    try {
      reader.open(file.toString());
    } catch (RocksDBException error) {
      closeFile();
      throw convertError(error);
    }
    iterator = reader.newIterator(readOptions);
  }

  /** Moves to the first row whose key is not below {@code fromKey}. */
  public void seekKey(byte[] fromKey) throws IOException {
    iterator.seek(fromKey);
    readKey();
  }

  public void moveNext() throws IOException {
    iterator.next();
    readKey();
  }

  /** Returns null before the first seek and after the last row. */
  public byte @Nullable [] getKey() {
    return key;
  }

  /** Requires that {@link #getKey} is not null. */
  public byte[] readValue() {
    return iterator.value();
  }

  private void readKey() throws IOException {
    key = iterator.isValid() ? iterator.key() : null;
    if (key == null) {
      try {
        iterator.status();
      } catch (RocksDBException error) {
        throw convertError(error);
      }
    }
  }

  private IOException convertError(RocksDBException error) {
    return error.getStatus() != null && error.getStatus().getCode() == Status.Code.IOError
        ? new IOException("cannot read %s: %s".formatted(file, error.getMessage()), error)
        : new CorruptDataException("%s is damaged: %s".formatted(file, error.getMessage()), error);
  }

  @Override
  public void close() {
    iterator.close();
    closeFile();
  }

  private void closeFile() {
    reader.close();
    readOptions.close();
    options.close();
  }
}
