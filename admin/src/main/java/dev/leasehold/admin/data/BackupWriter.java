package dev.leasehold.admin.data;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.concurrent.OrderedTasks;
import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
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
            Path file = directory.resolve(name);
            try (GroupFileWriter writer = new GroupFileWriter(file, progress)) {
              createdFiles.add(file);
              copyEntries(cut, groupId, writer);
              files.put(name, writer.finishFile());
            }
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

  private static void copyEntries(WorldCut cut, int groupId, GroupFileWriter writer)
      throws IOException, InterruptedException {
    ShardResponse.EntryPage page = readEntries(cut, groupId, new byte[0]);
    while (!page.entries().isEmpty()) {
      byte[] afterKey = page.entries().getLast().key();
      Future<ShardResponse.EntryPage> nextPage =
          cut.readInBackground(() -> readEntries(cut, groupId, afterKey));
      page.entries().forEach(entry -> writer.addEntry(entry.key(), entry.value()));
      page = OrderedTasks.awaitResult(nextPage);
    }
  }

  private static ShardResponse.EntryPage readEntries(WorldCut cut, int groupId, byte[] afterKey)
      throws IOException, InterruptedException {
    return groupId == Frame.CONTROL_GROUP_ID
        ? cut.readControlEntries(afterKey)
        : cut.readEntries(groupId, afterKey);
  }

  /** Writes {@code backup} to the existing {@code directory}, with its manifest last. */
  static void copyBackup(Backup backup, Path directory, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    Progress progress = new Progress(progressListener, "Wrote", "bytes");
    Map<String, BackupManifest.FileSummary> files = new ConcurrentSkipListMap<>();
    try (TaskGroup tasks = new TaskGroup(Runtime.getRuntime().availableProcessors())) {
      tasks.runForEach(
          backup.getShardMap().listGroupIds(),
          groupId -> {
            String name = BackupManifest.getFileName(groupId);
            try (GroupFileWriter writer = new GroupFileWriter(directory.resolve(name), progress)) {
              backup.readEntries(groupId, writer::addEntry);
              files.put(name, writer.finishFile());
            }
          });
    }
    new BackupManifest(backup.getFormatVersion(), backup.getTime(), backup.getShardMap(), files)
        .writeTo(directory);
    DurableFiles.syncPath(directory);
  }
}
