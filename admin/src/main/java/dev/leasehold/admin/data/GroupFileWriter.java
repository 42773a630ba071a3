package dev.leasehold.admin.data;

import dev.leasehold.protocol.shard.ShardResponse;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** Writes the file of one group in a backup, which {@link BackupManifest} describes. */
final class GroupFileWriter implements AutoCloseable {
  private static final int PAGE_BYTES = 1 << 20;

  private final MessageDigest digest = BackupManifest.createDigest();
  private final FileChannel file;
  private final DataOutputStream output;
  private final Progress progress;
  private final List<ShardResponse.StorageEntry> entries = new ArrayList<>();
  private long entryBytes;

  GroupFileWriter(Path path, Progress progress) throws IOException {
    this.progress = progress;
    file =
        FileChannel.open(
            path,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    output = new DataOutputStream(new DigestOutputStream(Channels.newOutputStream(file), digest));
  }

  /** Throws {@link UncheckedIOException}. */
  void addEntry(byte[] key, byte[] value) {
    entries.add(new ShardResponse.StorageEntry(key, value));
    entryBytes += key.length + value.length;
    if (entryBytes >= PAGE_BYTES) {
      try {
        writePage();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }

  /** Returns once the file is on disk. */
  BackupManifest.FileSummary finishFile() throws IOException {
    if (!entries.isEmpty()) {
      writePage();
    }
    writePage();
    file.force(true);
    return new BackupManifest.FileSummary(file.size(), HexFormat.of().formatHex(digest.digest()));
  }

  private void writePage() throws IOException {
    byte[] encoded =
        DataRoute.READ_ENTRIES.responseCodec().encode(new ShardResponse.EntryPage(entries));
    output.writeInt(encoded.length);
    output.write(encoded);
    progress.addCount(encoded.length);
    entries.clear();
    entryBytes = 0;
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
