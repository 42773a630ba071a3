package dev.leasehold.store.node;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.store.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ShardCatalog} that a node has saved, and the replica directories that it names. A
 * directory's name has the shard's generation, so a shard never opens the files of an earlier one
 * with its ID. Thread-safe.
 */
final class GroupDirectories {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupDirectories.class);
  private static final String CATALOG_FILE = "shard-catalog";
  private static final Codec<ShardCatalog> CODEC = Codec.of(ShardCatalog.class);

  private final Path parent;
  private volatile ShardCatalog catalog;

  /** Peers repeat the catalog of a missing or damaged file. */
  GroupDirectories(Path parent, int initialShardCount) {
    this.parent = parent;
    catalog = ShardCatalog.createInitial(ShardMap.createProvisional(initialShardCount));
    try {
      byte[] content = DurableFiles.readChecked(parent.resolve(CATALOG_FILE));
      if (content != null) {
        catalog = CODEC.decode(content);
      }
    } catch (IOException error) {
      LOGGER.warn("Cannot read {}: {}", CATALOG_FILE, error.toString());
    }
  }

  ShardCatalog getCatalog() {
    return catalog;
  }

  /**
   * Saves {@code latest} if the node has joined its cluster. Joining calls {@link #writeCatalog}.
   */
  void saveCatalog(ShardCatalog latest) throws IOException {
    if (Files.exists(parent)) {
      DurableFiles.writeChecked(parent.resolve(CATALOG_FILE), CODEC.encode(latest));
    }
    catalog = latest;
  }

  void writeCatalog(Path directory) throws IOException {
    DurableFiles.writeChecked(directory.resolve(CATALOG_FILE), CODEC.encode(catalog));
  }

  Path getDirectory(int groupId) {
    ShardCatalog.Entry entry = catalog.findEntry(groupId);
    return parent.resolve(
        DataDirectory.formatGroupName(groupId)
            + (entry == null || entry.generation() == 0 ? "" : "." + entry.generation()));
  }

  /** Returns the replicas of the shards that the control group has deleted. */
  List<Path> listObsoleteDirectories() throws IOException {
    if (catalog.isInitial()) {
      return List.of();
    }
    List<Path> current =
        catalog.entries().stream().map(entry -> getDirectory(entry.shardId())).toList();
    return DurableFiles.listDirectory(parent).stream()
        .filter(path -> path.getFileName().toString().matches("shard-\\d+(\\.\\d+)?"))
        .filter(path -> !current.contains(path))
        .toList();
  }
}
