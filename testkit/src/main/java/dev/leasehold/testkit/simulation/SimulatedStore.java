package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.group.StateMachine;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.store.migration.UpgradingShard;
import dev.leasehold.store.shard.Shard;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.clocked.ClockedAcceptor;
import dev.leasehold.transport.clocked.FrameClock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One incarnation of a store node: its listeners, and its replicas of the shards. */
final class SimulatedStore {
  final StoreServer server;
  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final FrameClock clock;
  private final OutputBudget outputBudget = new OutputBudget(SimulatedCluster.LARGE_HEAP_BYTES);

  SimulatedStore(SimulatedCluster cluster, SimulatedProcess process) {
    this.cluster = cluster;
    this.process = process;
    server = new StoreServer(process, "simulation", cluster.getInitialMap(), cluster.storeNames);
    clock = new FrameClock(process::getNanoTime);
  }

  void start() {
    announceLocations();
    cluster.listHostedShards(process.name).forEach(this::startReplica);
    cluster.network.listen(
        process.name + SimulatedCluster.CLOCKED_SUFFIX,
        process,
        () -> new ClockedAcceptor(process, clock, server.createListener()));
    cluster.network.listen(process.name, process, server::createListener);
  }

  /** Starts or removes the node's replica after the cluster has created or deleted the group. */
  void updateGroup(int shardId) {
    announceLocations();
    if (cluster.listHostedShards(process.name).contains(shardId)) {
      startReplica(shardId);
    } else {
      server.removeGroup(shardId);
    }
  }

  private void announceLocations() {
    Map<String, List<Integer>> locations = new TreeMap<>();
    cluster.storeNames.forEach(name -> locations.put(name, cluster.listHostedShards(name)));
    server.setReplicaLocations(
        new LinkMessage.ReplicaLocations(cluster.listHostedShards(process.name), locations));
  }

  private void startReplica(int shardId) {
    long heapBytes = cluster.drawShardHeapBytes();
    ShardContext context =
        new ShardContext(
            shardId,
            cluster.getInitialMap(),
            new SimulatedThread(process),
            task ->
                process.schedule(
                    5 * cluster.network.drawLatencyNanos(), () -> process.runOnReaderThread(task)),
            () -> new ClusterRouter(process, cluster.createClockedNetwork(), cluster.storeNames),
            process.meters,
            () -> heapBytes,
            () -> cluster.isDiskSpaceLow || cluster.lowDiskShardIds.contains(shardId),
            () -> cluster.freeDiskBytes,
            () -> cluster.isDataLossAccepted,
            outputBudget,
            cluster.inputBudget,
            () -> clock.getQueueLevel(shardId));
    GroupHost host = new GroupHost(shardId, context.loop(), view -> createShard(context, view));
    cluster.shards.get(shardId).startReplica(process.name, host);
    server.addGroup(host);
    clock.addSequencer(shardId, host::executeAfterMessages, host::isLeading);
  }

  private StateMachine createShard(ShardContext context, StorageView view) {
    SimulatedGroup group = cluster.shards.get(context.shardId());
    CheckedShard checked =
        cluster.checksState()
            ? new CheckedShard(
                context,
                view,
                cluster.catalog.getComparison(context.shardId()),
                () -> group.getAppliedCount(process.name))
            : null;
    Shard shard = checked == null ? UpgradingShard.openShard(context, view) : checked.getShard();
    shard.watchShardMap(server::updateShardMap);
    return checked == null ? shard : checked;
  }
}
