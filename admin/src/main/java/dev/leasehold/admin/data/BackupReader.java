package dev.leasehold.admin.data;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/** A backup whose files have all been verified against its manifest. */
public final class BackupReader implements Backup {

  private final Path directory;
  private final BackupManifest manifest;

  /** Reads the whole backup once, and throws if any part is missing or damaged. */
  public BackupReader(Path directory) throws IOException {
    this.directory = directory;
    this.manifest = BackupManifest.readFrom(directory);
    for (int groupId : manifest.listGroupIds()) {
      verifyFile(BackupManifest.getFileName(groupId));
    }
  }

  @Override
  public int getFormatVersion() {
    return manifest.formatVersion();
  }

  @Override
  public String getTime() {
    return manifest.time();
  }

  @Override
  public ShardMap getShardMap() {
    return manifest.shardMap();
  }

  @Override
  public void readEntries(int groupId, BiConsumer<byte[], byte[]> consumer) throws IOException {
    Path file = directory.resolve(BackupManifest.getFileName(groupId));
    try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
      List<ShardResponse.StorageEntry> entries;
      do {
        try {
          entries =
              DataRoute.READ_ENTRIES
                  .responseCodec()
                  .decode(input.readNBytes(input.readInt()))
                  .entries();
        } catch (EOFException | IllegalArgumentException | DecodingException error) {
          throw new IOException(file + " is damaged: it has an invalid or missing page", error);
        }
        entries.forEach(entry -> consumer.accept(entry.key(), entry.value()));
      } while (!entries.isEmpty());
    }
  }

  private void verifyFile(String name) throws IOException {
    Path file = directory.resolve(name);
    BackupManifest.FileSummary expected = manifest.files().get(name);
    if (expected == null || !Files.exists(file)) {
      throw new IOException(directory + " is not a complete backup: " + name + " is missing");
    }
    if (Files.size(file) != expected.byteCount()) {
      throw new IOException(
          "%s is damaged: it has %d bytes; expected %d"
              .formatted(file, Files.size(file), expected.byteCount()));
    }
    if (!BackupManifest.computeSha256(file).equals(expected.sha256())) {
      throw new IOException(
          file + " is damaged: its SHA-256 differs from the one in " + BackupManifest.FILE_NAME);
    }
  }
}
