package dev.leasehold.store.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.storage.CorruptDataException;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.store.storage.GroupDatabase;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts between a JRaft snapshot directory and a {@link GroupDatabase}. The database holds a
 * copy of the snapshot's metadata, which ties the state to its log index and gives JRaft's own
 * metadata file the checksum that it lacks.
 */
final class Snapshots {
  private static final byte[] METADATA_KEY = {0};

  /** Includes a table's properties, which have the random ID of the session that wrote it. */
  private static final int FINGERPRINT_BYTES = 16 << 10;

  private Snapshots() {}

  /**
   * Returns metadata with which JRaft recognizes a table file that a replica already has. It is no
   * checksum of the content, which the receiver of a snapshot verifies as a whole.
   */
  static LocalFileMeta describeFile(Path file) throws IOException {
    if (!file.toString().endsWith(".sst")) {
      return LocalFileMeta.getDefaultInstance();
    }
    long size = Files.size(file);
    try (InputStream input = Files.newInputStream(file)) {
      input.skipNBytes(Math.max(0, size - FINGERPRINT_BYTES));
      return LocalFileMeta.newBuilder()
          .setChecksum(size + "-" + UUID.nameUUIDFromBytes(input.readAllBytes()))
          .build();
    }
  }

  static void saveSnapshot(GroupDatabase database, SnapshotMeta metadata, SnapshotWriter writer)
      throws IOException {
    database.writeChanges(changes -> changes.put(METADATA_KEY, metadata.toByteArray()));
    Path directory = Path.of(writer.getPath());
    Path exportDirectory = directory.resolve("export");
    database.exportSnapshot(exportDirectory);
    for (Path file : DurableFiles.listDirectory(exportDirectory)) {
      if (Files.size(file) > 0) {
        writer.addFile(file.getFileName().toString(), describeFile(file));
        Files.move(file, directory.resolve(file.getFileName()));
      }
    }
    DurableFiles.deleteRecursively(exportDirectory);
    DurableFiles.syncPath(directory);
  }

  static void verifyMetadata(
      GroupDatabase database, Path directory, @Nullable SnapshotMeta metadata) throws IOException {
    try (StorageView view = database.createView(_ -> {})) {
      requireSameMetadata(view.get(METADATA_KEY), directory, metadata);
    } catch (UncheckedIOException error) {
      throw error.getCause();
    }
  }

  /** Checks the snapshot in {@code directory} without creating a working copy. */
  static void verifyMetadata(
      Path directory, @Nullable SnapshotMeta metadata, DatabaseOptions options) throws IOException {
    requireSameMetadata(
        GroupDatabase.readSnapshotValue(directory, METADATA_KEY, options), directory, metadata);
  }

  private static void requireSameMetadata(
      byte @Nullable [] stored, Path directory, @Nullable SnapshotMeta metadata)
      throws CorruptDataException {
    if (metadata == null || !Arrays.equals(stored, metadata.toByteArray())) {
      throw new CorruptDataException(directory + " has state that does not match its metadata");
    }
  }

  /**
   * Checks JRaft's metadata file, a class name and a message with a length before each. JRaft's own
   * parser trusts all four.
   */
  static void verifyMetadataFile(Path snapshotDirectory) throws IOException {
    Path file = snapshotDirectory.resolve(SnapshotReader.JRAFT_SNAPSHOT_META_FILE);
    Set<String> fileNames = new HashSet<>();
    DurableFiles.listDirectory(snapshotDirectory)
        .forEach(path -> fileNames.add(path.getFileName().toString()));
    byte[] content =
        fileNames.remove(SnapshotReader.JRAFT_SNAPSHOT_META_FILE)
            ? Files.readAllBytes(file)
            : new byte[0];
    byte[] typeName = LocalSnapshotPbMeta.getDescriptor().getFullName().getBytes(UTF_8);
    int headerBytes = typeName.length + 2 * Integer.BYTES;
    byte[] expectedHeader =
        ByteBuffer.allocate(headerBytes)
            .putInt(typeName.length)
            .put(typeName)
            .putInt(content.length - headerBytes)
            .array();
    try {
      List<LocalSnapshotPbMeta.File> files =
          Arrays.equals(Arrays.copyOf(content, headerBytes), expectedHeader)
              ? LocalSnapshotPbMeta.parser()
                  .parseFrom(content, headerBytes, content.length - headerBytes)
                  .getFilesList()
              : null;
      if (files == null
          || !files.stream()
              .map(LocalSnapshotPbMeta.File::getName)
              .collect(Collectors.toSet())
              .equals(fileNames)) {
        throw new CorruptDataException(
            file + " is missing, damaged or does not list the files beside it");
      }
      for (LocalSnapshotPbMeta.File listed : files) {
        // Snapshots before format 5 describe no file.
        if (!listed.getMeta().equals(LocalFileMeta.getDefaultInstance())
            && !listed
                .getMeta()
                .equals(describeFile(snapshotDirectory.resolve(listed.getName())))) {
          throw new CorruptDataException(file + " does not match " + listed.getName());
        }
      }
    } catch (InvalidProtocolBufferException error) {
      throw new CorruptDataException(file + " is damaged", error);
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
    if (storage.getLastSnapshotIndex() != 0) {
      verifyMetadataFile(
          directory.resolve(SnapshotReader.JRAFT_SNAPSHOT_PREFIX + storage.getLastSnapshotIndex()));
    }
    return storage;
  }
}
