package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.ShardMetadata;
import dev.leasehold.store.shard.state.StorageKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Creates and deletes the groups of a {@link SimulatedCluster}, and places their replicas. */
final class SimulatedCatalog {
  private final SimulatedCluster cluster;
  private final int replicaCount;

  /** By shard ID. */
  private final List<ReplicaComparison> comparisons = new ArrayList<>();

  SimulatedCatalog(SimulatedCluster cluster, int replicaCount) {
    this.cluster = cluster;
    this.replicaCount = replicaCount;
  }

  /** Starts the replicas of a shard that {@code shardMap} does not have yet. */
  void createGroup(int shardId, ShardMap shardMap) {
    var metadata =
        new ShardResponse.StorageEntry(
            StorageKeys.getFirstKey(StorageKeys.METADATA),
            ShardMetadata.createInitial(shardMap).encode());
    addGroup(shardId).seedStorage(new MemoryStorage(List.of(metadata)));
    updateStores(shardId);
  }

  void deleteGroup(int shardId) {
    cluster.shards.get(shardId).stop();
    updateStores(shardId);
  }

  SimulatedGroup addGroup(int shardId) {
    SimulatedGroup group =
        new SimulatedGroup(cluster.scheduler, cluster.network, cluster.random.split());
    group.proposalListener = entry -> cluster.proposalListener.accept(shardId, entry);
    if (!cluster.shards.isEmpty()) {
      group.restrictLeaders(cluster.shards.getFirst().getLeaderFilter());
    }
    if (shardId == cluster.shards.size()) {
      cluster.shards.add(group);
      comparisons.add(new ReplicaComparison(shardId));
    } else {
      cluster.shards.set(shardId, group);
      comparisons.set(shardId, comparisons.get(shardId).createSuccessor());
    }
    return group;
  }

  private void updateStores(int shardId) {
    cluster.stores.forEach(
        (name, store) -> {
          if (!cluster.getProcess(name).isKilled()) {
            store.updateGroup(shardId);
          }
        });
  }

  boolean hostsEveryShardOnEveryStore() {
    return cluster.storeNames.size() == replicaCount;
  }

  ReplicaComparison getComparison(int shardId) {
    return comparisons.get(shardId);
  }

  List<Integer> listHostedShards(String storeName) {
    int storeIndex = cluster.storeNames.indexOf(storeName);
    return cluster.listShardIds().stream()
        .filter(
            shardId ->
                Math.floorMod(storeIndex - shardId * replicaCount, cluster.storeNames.size())
                    < replicaCount)
        .toList();
  }

  boolean hasMajorityOfEveryShard(Collection<String> names) {
    return cluster.listShardIds().stream()
        .allMatch(
            shardId ->
                names.stream().filter(name -> listHostedShards(name).contains(shardId)).count()
                    > replicaCount / 2);
  }
}
