package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.store.log.LogRecord;
import dev.leasehold.store.log.SegmentLog;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.store.storage.GroupDatabase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads the files of a replica that is not running, without changing them. */
public final class StoppedReplica {
  private StoppedReplica() {}

  /**
   * Creates a state machine from a copy of the snapshot in {@code directory}, applies the whole log
   * to it, including uncommitted entries, and returns the result of {@code reader}.
   *
   * @param copyDirectory an empty directory, which the caller deletes
   * @param adapter as in {@code GroupHost.adaptStorage}
   * @throws CorruptDataException also if the replica has no snapshot
   */
  public static <M extends StateMachine, T> T readState(
      Path directory,
      Path copyDirectory,
      BiConsumer<StorageView, StorageWriter> adapter,
      Function<StorageView, M> factory,
      Function<M, T> reader)
      throws IOException {
    Path copy = copyDirectory.resolve("replica");
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, copy.resolve(directory.relativize(path)));
      }
    }
    long snapshotIndex = Snapshots.openStorage(copy.resolve("snapshots")).getLastSnapshotIndex();
    if (snapshotIndex == 0) {
      throw new CorruptDataException(directory + " has no snapshot");
    }
    Path snapshot =
        copy.resolve("snapshots").resolve(SnapshotReader.JRAFT_SNAPSHOT_PREFIX + snapshotIndex);
    try (DatabaseOptions options = new DatabaseOptions();
        GroupDatabase database =
            GroupDatabase.open(
                Files.createDirectory(copyDirectory.resolve("database")), snapshot, options);
        SegmentLog log = SegmentLog.open(copy.resolve("log"), Runnable::run, snapshotIndex);
        M machine = factory.apply(adaptStorage(database, adapter))) {
      for (long index = snapshotIndex + 1; index <= log.getLastIndex(); index++) {
        LogRecord record = log.readRecord(index);
        if (record == null) {
          throw new CorruptDataException(directory + " lacks the log entry " + index);
        }
        if (!record.isConfiguration() && record.payload().hasRemaining()) {
          machine.apply(
              EntryCompression.decompressEntry(RaftLogStorage.toByteArray(record.payload())));
        }
      }
      return reader.apply(machine);
    }
  }

  private static StorageView adaptStorage(
      GroupDatabase database, BiConsumer<StorageView, StorageWriter> adapter) {
    try (StorageView view = database.createView(_ -> {})) {
      database.writeChanges(writer -> adapter.accept(view, writer));
    }
    return database.createView(_ -> {});
  }
}
