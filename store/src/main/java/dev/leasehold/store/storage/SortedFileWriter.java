package dev.leasehold.store.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IndexType;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * Writes an immutable file of sorted keys and values: a RocksDB table with compressed, checksummed
 * blocks. Its index has two levels, so a lookup reads a few blocks whatever the file's size.
 */
public final class SortedFileWriter implements AutoCloseable {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int COMPRESSION_LEVEL = 1;

  static {
    RocksLibrary.loadLibrary();
  }

  private final EnvOptions environment = new EnvOptions().setBytesPerSync(1 << 20);
  private final CompressionOptions compression = new CompressionOptions();
  private final Options options = new Options();
  private final SstFileWriter writer;

  public SortedFileWriter(Path file) throws IOException {
    options
        .setCompressionType(CompressionType.ZSTD_COMPRESSION)
        .setCompressionOptions(compression.setLevel(COMPRESSION_LEVEL))
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setNoBlockCache(true)
                .setBlockSize(BLOCK_BYTES)
                .setIndexType(IndexType.kTwoLevelIndexSearch));
    writer = new SstFileWriter(environment, options);
    try {
      writer.open(file.toString());
    } catch (RocksDBException error) {
      close();
      throw new IOException("cannot create %s: %s".formatted(file, error.getMessage()), error);
    }
  }

  /** {@code key} must be above all earlier ones. */
  public void addRow(byte[] key, byte[] value) throws IOException {
    try {
      writer.put(key, value);
    } catch (RocksDBException error) {
      throw new IOException(error.getMessage(), error);
    }
  }

  /** Completes and syncs the file, which must have a row. */
  public void finishFile() throws IOException {
    try {
      writer.finish();
    } catch (RocksDBException error) {
      throw new IOException(error.getMessage(), error);
    }
  }

  @Override
  public void close() {
    writer.close();
    options.close();
    compression.close();
    environment.close();
  }
}
