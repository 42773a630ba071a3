package dev.leasehold.store.control;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The store nodes, as the control group's leader sees them from its own node. Thread-safe. */
public interface ShardHosts {
  /** Returns the latest map that this node knows. */
  ShardMap getShardMap();

  /** Passes a map to all store nodes and their clients, unless they have a later one. */
  void adoptShardMap(ShardMap shardMap);

  /** Returns the latest catalog that this node knows. */
  ShardCatalog getCatalog();

  /** Makes all store nodes create and delete replicas as the committed {@code catalog} says. */
  void adoptCatalog(ShardCatalog catalog);

  /** Returns whether every running store node has saved {@link #getCatalog}. */
  boolean isCatalogSaved();

  /** Returns why the store nodes cannot take the replicas of a new shard, or null if they can. */
  @Nullable String findShortage();

  /** Returns the store nodes of a shard that are low on disk space. */
  List<String> listFullNodes(int shardId);

  /** Returns the store nodes for the replicas of a new shard. */
  List<String> placeShard(int shardId);
}
