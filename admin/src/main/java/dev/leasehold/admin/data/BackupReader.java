package dev.leasehold.admin.data;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.control.ControlStateMachine;
import dev.leasehold.store.migration.StoredReleases;
import dev.leasehold.store.migration.UpgradeCheck;
import dev.leasehold.store.storage.DurableFiles;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiConsumer;

/** A backup whose files have all been verified against its manifest. */
public final class BackupReader {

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

  public BackupManifest getManifest() {
    return manifest;
  }

  public List<TokenKey> listTokenKeys() throws IOException {
    List<TokenKey> keys = new ArrayList<>();
    readEntries(
        Frame.CONTROL_GROUP_ID,
        (key, value) -> keys.addAll(ControlStateMachine.readTokenKeys(key, value)));
    return keys;
  }

  /** Runs {@code check} if the backup has an earlier format. */
  public void checkUpgrade(UpgradeCheck check) throws IOException {
    if (manifest.formatVersion() < FormatVersions.BASE_VERSION) {
      List<ShardResponse.StorageEntry> entries = new ArrayList<>();
      readEntries(
          Frame.CONTROL_GROUP_ID,
          (key, value) -> entries.add(new ShardResponse.StorageEntry(key, value)));
      check.checkReleases(StoredReleases.decodeEntries(entries));
    }
  }

  /** Passes the keys and values of one group to {@code consumer}, in key order. */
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

  /**
   * Copies the backup to the directory {@code target}. Like the original, the copy gets its
   * manifest last.
   */
  void copyTo(Path target) throws IOException {

    for (int groupId : manifest.listGroupIds()) {
      String name = BackupManifest.getFileName(groupId);
      DurableFiles.syncPath(Files.copy(directory.resolve(name), target.resolve(name)));
    }
    manifest.writeTo(target);
    DurableFiles.syncPath(target);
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
    MessageDigest digest = BackupManifest.createDigest();
    try (InputStream input = new DigestInputStream(Files.newInputStream(file), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    if (!HexFormat.of().formatHex(digest.digest()).equals(expected.sha256())) {
      throw new IOException(
          file + " is damaged: its SHA-256 differs from the one in " + BackupManifest.FILE_NAME);
    }
  }
}
