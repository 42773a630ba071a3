package dev.leasehold.admin.archive;

import dev.leasehold.admin.data.BackupManifest;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.shard.archive.ArchiveRows;
import dev.leasehold.store.storage.SortedFileWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Writes one layer. Closing it before {@link #finishLayer} deletes the file. */
final class LayerWriter implements AutoCloseable {
  private final Path file;
  private @Nullable SortedFileWriter writer;
  private boolean isFinished;

  /** The file's name shows {@code groupId} and {@code cutNumber} to the operator. */
  LayerWriter(ArchiveFiles files, int groupId, long cutNumber) {
    file =
        files
            .getLayerDirectory()
            .resolve(
                "%s-%08d-%016x.sst"
                    .formatted(
                        groupId == Frame.CONTROL_GROUP_ID ? "control" : "shard-" + groupId,
                        cutNumber,
                        ThreadLocalRandom.current().nextLong()));
  }

  /** Entries must arrive in key order. */
  void addEntry(LayerEntry entry) throws IOException {
    if (writer == null) {
      writer = new SortedFileWriter(file);
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    }
    writer.addRow(entry.key(), entry.value());
    for (int index = 0; index < entry.segments().size(); index++) {
      writer.addRow(ArchiveRows.encodeSegmentKey(entry.key(), index), entry.segments().get(index));
    }
  }

  /** Returns the synced layer, or none if it has no entry. */
  List<ArchivedCut.Layer> finishLayer() throws IOException {
    if (writer == null) {
      return List.of();
    }
    writer.finishFile();
    ArchivedCut.Layer layer =
        new ArchivedCut.Layer(
            file.getFileName().toString(), Files.size(file), BackupManifest.computeSha256(file));
    isFinished = true;
    return List.of(layer);
  }

  @Override
  public void close() throws IOException {
    if (writer != null) {
      writer.close();
    }
    if (!isFinished) {
      Files.deleteIfExists(file);
    }
  }
}
