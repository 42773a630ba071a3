package dev.leasehold.admin.data;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.StoreSeeder;
import dev.leasehold.store.control.ControlStateMachine;
import dev.leasehold.store.migration.LegacyCheckpoints;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Builds a new cluster from a backup. One store node is seeded with all groups, and the others copy
 * them when they start.
 *
 * <p>For a local cluster the backup is first only staged in the new data directory, because seeding
 * needs the node addresses, which {@code cluster up} chooses. No node starts while a staged backup
 * exists.
 */
public final class Restorer {
  private static final String STAGED_DIRECTORY = "restore";

  /** A file in the staged backup with one line for each ID of {@code restore --keep-keys}. */
  private static final String KEEP_KEYS_FILE = "keep-keys";

  private Restorer() {}

  /** Copies {@code backup} into {@code dataDirectory}, which must be absent or empty. */
  public static void stageBackup(
      Backup backup, Path dataDirectory, List<String> keptKeyIds, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    BackupWriter.requireEmptyDirectory(dataDirectory);
    Path staged = dataDirectory.resolve(STAGED_DIRECTORY);
    PrivateFiles.createDirectories(staged);
    DurableFiles.syncPath(Files.write(staged.resolve(KEEP_KEYS_FILE), keptKeyIds));
    BackupWriter.copyBackup(backup, staged, progressListener);
    DurableFiles.syncPath(dataDirectory);
  }

  /**
   * Returns the shard count for a new cluster in {@code dataDirectory}: that of its staged backup,
   * if it has one.
   */
  public static int selectShardCount(
      Path dataDirectory, @Nullable Integer requestedCount, int defaultCount) throws IOException {
    Path staged = dataDirectory.resolve(STAGED_DIRECTORY);
    if (!Files.exists(staged)) {
      return requestedCount == null ? defaultCount : requestedCount;
    }
    int shardCount = BackupManifest.readFrom(staged).shardMap().getShardCount();
    if (requestedCount != null && requestedCount != shardCount) {
      throw new IllegalArgumentException(
          "--shards is %d, but the backup has %d; change the count after the restore, with 'leasehold shard'"
              .formatted(requestedCount, shardCount));
    }
    return shardCount;
  }

  /**
   * Seeds the first store node from the staged backup, if there is one. It can be repeated after an
   * interruption.
   */
  public static void seedStagedBackup(LocalCluster cluster, Consumer<String> progressListener)
      throws IOException {
    Path staged = cluster.getDirectory().resolve(STAGED_DIRECTORY);
    if (!Files.exists(staged)) {
      return;
    }
    BackupReader backup = new BackupReader(staged);
    cluster.completeBootstrap();
    LocalNode store = cluster.getStores().getFirst();
    Path storeDirectory = cluster.getDataDirectory(store.name());
    if (!Files.exists(storeDirectory)) {
      Path partial = staged.resolve(store.name());
      DurableFiles.deleteRecursively(partial);
      Map<String, String> addresses =
          cluster.getStores().stream()
              .collect(Collectors.toMap(LocalNode::name, LocalNode::formatAddress));
      Path keysFile = staged.resolve(KEEP_KEYS_FILE);
      seedStore(
          backup,
          partial,
          cluster.getClusterId(),
          store.name(),
          addresses,
          Files.exists(keysFile) ? Files.readAllLines(keysFile) : List.of(),
          progressListener);
      DurableFiles.moveAtomically(partial, storeDirectory);
    }
    Path obsolete = staged.resolveSibling(STAGED_DIRECTORY + ".obsolete");
    DurableFiles.moveAtomically(staged, obsolete);
    DurableFiles.deleteRecursively(obsolete);
  }

  /** Writes the data directory of the store node {@code name}, which must be absent or empty. */
  public static void seedStore(
      Backup backup,
      Path dataDirectory,
      String clusterId,
      String name,
      Map<String, String> storeAddresses,
      List<String> keptKeyIds,
      Consumer<String> progressListener)
      throws IOException {
    BackupWriter.requireEmptyDirectory(dataDirectory);
    StoreNodeConfig config =
        new StoreNodeConfig(
            name,
            dataDirectory,
            clusterId,
            backup.getShardMap().getShardCount(),
            storeAddresses,
            storeAddresses.getOrDefault(name, ""),
            null,
            /* bootstrap= */ false);
    long nowMillis = System.currentTimeMillis();
    try {
      StoreSeeder.seedCluster(
          config,
          backup.getShardMap(),
          (groupId, writer) -> {
            progressListener.accept("Restoring " + BackupManifest.getFileName(groupId));
            try {
              backup.readEntries(
                  groupId,
                  (key, value) -> {
                    if (groupId == Frame.CONTROL_GROUP_ID) {
                      writer.put(
                          key,
                          ControlStateMachine.convertBackupEntry(
                              key, value, keptKeyIds, nowMillis));
                    } else {
                      LegacyCheckpoints.restoreEntry(key, value, nowMillis, writer::put);
                    }
                  });
            } catch (IOException error) {
              throw new UncheckedIOException(error);
            }
          });
    } catch (UncheckedIOException error) {
      throw new IOException(
          "cannot restore into " + dataDirectory + ": " + error.getMessage(), error);
    }
  }
}
