package dev.leasehold.admin.data;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.storage.DurableFiles;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Copies a consistent cut of a live cluster to a directory. The files are private, because they
 * hold the token keys.
 */
public final class BackupWriter {
  /** Messages between objects were held for at most {@code holdMillis}. */
  public record Result(String time, int shardCount, long byteCount, long holdMillis) {}

  private BackupWriter() {}

  /** Returns when the backup is on disk. {@code directory} must be absent or empty. */
  public static Result writeBackup(
      AdminClient client, Path directory, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    requireEmptyDirectory(directory);
    Progress progress = new Progress(progressListener, "Wrote", "bytes");
    Map<String, BackupManifest.FileSummary> files = new ConcurrentSkipListMap<>();
    Set<Path> createdFiles = ConcurrentHashMap.newKeySet();
    try (WorldCut cut = new WorldCut(client)) {
      String time = Instant.now().toString();
      PrivateFiles.createDirectories(directory);
      WorldCut.ShardTask copyGroup =
          groupId -> {
            String name = BackupManifest.getFileName(groupId);
            Path file =
                Files.createFile(
                    directory.resolve(name),
                    PosixFilePermissions.asFileAttribute(
                        PosixFilePermissions.fromString("rw-------")));
            createdFiles.add(file);
            files.put(name, writeGroup(cut, groupId, file, progress));
          };
      // The control group is read after the cut, so it has every release that an object names.
      copyGroup.runOnShard(Frame.CONTROL_GROUP_ID);
      cut.runOnAllShards(copyGroup);
      new BackupManifest(BackupManifest.FORMAT_VERSION, time, cut.getShardMap(), files)
          .writeTo(directory);
      DurableFiles.syncPath(directory);
      DurableFiles.syncPath(directory.resolve(".."));
      return new Result(
          time,
          cut.getShardMap().getShardCount(),
          files.values().stream().mapToLong(BackupManifest.FileSummary::byteCount).sum(),
          cut.getHoldMillis());
    } catch (AdminException error) {
      for (Path file : createdFiles) {
        Files.delete(file);
      }
      throw error;
    }
  }

  /** Throws unless {@code directory} is absent or empty. */
  public static void requireEmptyDirectory(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      throw new IOException(directory + " exists and is not a directory");
    }
    try (Stream<Path> children = Files.list(directory)) {
      // A new file system has this directory.
      if (children.anyMatch(child -> !child.endsWith("lost+found"))) {
        throw new IOException(directory + " is not empty; existing data is never overwritten");
      }
    }
  }

  private static BackupManifest.FileSummary writeGroup(
      WorldCut cut, int groupId, Path path, Progress progress)
      throws IOException, InterruptedException {
    MessageDigest digest = BackupManifest.createDigest();
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE);
        DataOutputStream output =
            new DataOutputStream(new DigestOutputStream(Channels.newOutputStream(file), digest))) {
      byte[] afterKey = new byte[0];
      while (true) {
        ShardResponse.EntryPage page = cut.readEntries(groupId, afterKey);
        // The control group's first page names the active release.
        if (groupId == Frame.CONTROL_GROUP_ID && afterKey.length == 0) {
          cut.requireUnchangedRelease();
        }
        byte[] encoded = DataRoute.READ_ENTRIES.responseCodec().encode(page);
        output.writeInt(encoded.length);
        output.write(encoded);
        progress.addCount(encoded.length);
        if (page.entries().isEmpty()) {
          file.force(true);
          return new BackupManifest.FileSummary(
              file.size(), HexFormat.of().formatHex(digest.digest()));
        }
        afterKey = page.entries().getLast().key();
      }
    }
  }
}
