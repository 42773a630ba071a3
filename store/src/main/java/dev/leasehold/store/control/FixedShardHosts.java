package dev.leasehold.store.control;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import java.util.List;

/** The hosts of a control group that runs without a store node, and so can create no shard. */
final class FixedShardHosts implements ShardHosts {
  private final ShardCatalog catalog;
  private volatile ShardMap shardMap;

  FixedShardHosts(ShardMap shardMap) {
    this.shardMap = shardMap;
    catalog = ShardCatalog.createInitial(shardMap);
  }

  @Override
  public ShardMap getShardMap() {
    return shardMap;
  }

  @Override
  public synchronized void adoptShardMap(ShardMap latest) {
    shardMap = latest.version() > shardMap.version() ? latest : shardMap;
  }

  @Override
  public ShardCatalog getCatalog() {
    return catalog;
  }

  @Override
  public void adoptCatalog(ShardCatalog latest) {}

  @Override
  public boolean isCatalogSaved() {
    return true;
  }

  @Override
  public String findShortage() {
    return "the control group runs without store nodes";
  }

  @Override
  public List<String> listFullNodes(int shardId) {
    return List.of();
  }

  @Override
  public List<String> placeShard(int shardId) {
    throw new IllegalStateException(findShortage());
  }
}
