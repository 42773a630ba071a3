package dev.leasehold.store.storage;

import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The working copy of one replica's state: a RocksDB database without a write-ahead log.
 *
 * <p>Only the snapshots that {@link #exportSnapshot} writes are durable. A working copy starts from
 * hard links to a snapshot's files and is deleted when it and all its views are closed. A partly
 * written checkpoint therefore never survives a restart. One thread at a time may write.
 */
public final class GroupDatabase implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupDatabase.class);

  private final Path directory;
  private final RocksDB database;
  private final Options options;
  private final DatabaseOptions sharedOptions;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private GroupDatabase(
      Path directory, RocksDB database, Options options, DatabaseOptions sharedOptions) {
    this.directory = directory;
    this.database = database;
    this.options = options;
    this.sharedOptions = sharedOptions;
  }

  /**
   * Creates a working copy of {@code snapshotDirectory}, or an empty one, in the empty {@code
   * directory}.
   */
  public static GroupDatabase open(
      Path directory, @Nullable Path snapshotDirectory, DatabaseOptions sharedOptions)
      throws IOException {
    if (snapshotDirectory != null) {
      for (Path file : DurableFiles.listDirectory(snapshotDirectory)) {
        Path copy = directory.resolve(file.getFileName());
        if (file.toString().endsWith(".sst")) {
          Files.createLink(copy, file);
        } else {
          Files.copy(file, copy);
        }
      }
      verifyManifest(snapshotDirectory);
    }
    Options options = sharedOptions.createOptions().setCreateIfMissing(snapshotDirectory == null);
    try {
      return new GroupDatabase(
          directory, RocksDB.open(options, directory.toString()), options, sharedOptions);
    } catch (RocksDBException error) {
      options.close();
      throw convertError(error);
    }
  }

  /** Reads one value of a snapshot without writing a file, so that it works on a full disk. */
  public static byte @Nullable [] readSnapshotValue(
      Path snapshotDirectory, byte[] key, DatabaseOptions sharedOptions) throws IOException {
    verifyManifest(snapshotDirectory);
    try (Options options = sharedOptions.createOptions();
        RocksDB database = RocksDB.openReadOnly(options, snapshotDirectory.toString())) {
      return database.get(key);
    } catch (RocksDBException error) {
      throw convertError(error);
    }
  }

  private static void verifyManifest(Path snapshotDirectory) throws IOException {
    if (Files.notExists(snapshotDirectory.resolve("CURRENT"))) {
      throw new CorruptDataException(snapshotDirectory + " has no CURRENT file");
    }
    for (Path file : DurableFiles.listDirectory(snapshotDirectory)) {
      if (file.getFileName().toString().startsWith("MANIFEST-")) {
        ManifestChecksums.verifyRecords(file);
      }
    }
  }

  /** Writes {@code changes}. Existing views do not see them. */
  public void writeChanges(Consumer<StorageWriter> changes) {
    try (BatchWriter writer = new BatchWriter(database, sharedOptions)) {
      changes.accept(writer);
      writer.flushBatch(/* isLast= */ true);
    }
  }

  /**
   * Returns the current state. A failed read is passed to {@code errorHandler} and then thrown
   * unchecked.
   */
  public StorageView createView(Consumer<IOException> errorHandler) {
    return new DatabaseView(retain(), database, errorHandler);
  }

  /** Flushes the current state and links its synced files into the new {@code targetDirectory}. */
  public void exportSnapshot(Path targetDirectory) throws IOException {
    try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true);
        org.rocksdb.Checkpoint checkpoint = org.rocksdb.Checkpoint.create(database)) {
      database.flush(flushOptions);
      checkpoint.createCheckpoint(targetDirectory.toString());
    } catch (RocksDBException error) {
      throw convertError(error);
    }
  }

  /** Reads every block and checks its checksum. */
  public void verifyChecksums() throws IOException {
    try {
      database.verifyChecksum();
    } catch (RocksDBException error) {
      throw convertError(error);
    }
  }

  /** Adds a reference, which one more {@link #close} removes. */
  public GroupDatabase retain() {
    referenceCount.incrementAndGet();
    return this;
  }

  @Override
  public void close() {
    if (referenceCount.decrementAndGet() != 0) {
      return;
    }
    database.close();
    options.close();
    try {
      DurableFiles.deleteRecursively(directory);
    } catch (IOException error) {
      LOGGER.warn("Cannot delete {}; the next start will: {}", directory, error.toString());
    }
  }

  static IOException convertError(RocksDBException error) {
    String message = "RocksDB: " + error.getMessage();
    boolean isCorrupt =
        (error.getStatus() != null && error.getStatus().getCode() == Status.Code.Corruption)
            || message.contains("No such file or directory");
    return isCorrupt ? new CorruptDataException(message, error) : new IOException(message, error);
  }
}
