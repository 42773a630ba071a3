package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.store.storage.GroupDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Converts between a JRaft snapshot directory and a {@link GroupDatabase}. The database holds a
 * copy of the snapshot's metadata, which ties the state to its log index and gives JRaft's own
 * metadata file the checksum that it lacks.
 */
final class Snapshots {
  private static final byte[] METADATA_KEY = {0};

  private Snapshots() {}

  static void saveSnapshot(GroupDatabase database, SnapshotMeta metadata, SnapshotWriter writer)
      throws IOException {
    database.writeChanges(changes -> changes.put(METADATA_KEY, metadata.toByteArray()));
    Path directory = Path.of(writer.getPath());
    Path exportDirectory = directory.resolve("export");
    database.exportSnapshot(exportDirectory);
    for (Path file : DurableFiles.listDirectory(exportDirectory)) {
      if (Files.size(file) > 0) {
        Files.move(file, directory.resolve(file.getFileName()));
        writer.addFile(file.getFileName().toString());
      }
    }
    DurableFiles.deleteRecursively(exportDirectory);
    DurableFiles.syncPath(directory);
  }

  static void verifyMetadata(GroupDatabase database, SnapshotReader reader) throws IOException {
    try (StorageView view = database.createView(_ -> {})) {
      if (reader.load() == null
          || !Arrays.equals(view.get(METADATA_KEY), reader.load().toByteArray())) {
        throw new CorruptDataException(
            reader.getPath() + " has state that does not match its metadata");
      }
    } catch (UncheckedIOException error) {
      throw error.getCause();
    }
  }

  static LocalSnapshotStorage openStorage(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    RaftOptions options = new RaftOptions();
    options.setSyncMeta(true);
    LocalSnapshotStorage storage = new LocalSnapshotStorage(directory.toString(), null, options);
    if (!storage.init(null)) {
      throw new IOException("Cannot open the snapshots in " + directory);
    }
    return storage;
  }
}
