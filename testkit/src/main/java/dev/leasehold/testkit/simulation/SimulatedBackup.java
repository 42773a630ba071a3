package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.Outbox;
import dev.leasehold.store.shard.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Takes a consistent cut while other faults occur, restores each shard's state from it, and checks
 * that state. A cut that a shard reports as failed is abandoned.
 */
final class SimulatedBackup {
  private final SimulatedCluster cluster;
  private final long cutId;
  private final List<Integer> shardIds;
  private final List<ReplicaComparison> comparisons;
  private final List<Integer> initialEntryCounts;

  SimulatedBackup(SimulatedCluster cluster) {
    this.cluster = cluster;
    cutId = cluster.random.nextLong();
    shardIds = cluster.listShardIds();
    comparisons = shardIds.stream().map(cluster.catalog::getComparison).toList();
    initialEntryCounts =
        shardIds.stream().map(shardId -> cluster.shards.get(shardId).getCommittedCount()).toList();
  }

  /** Runs {@code onChecked} if the cut succeeds and passes its checks. */
  void start(Runnable onChecked) {
    readCut()
        .thenApply(shards -> shards.stream().map(this::restoreShard).toList())
        .thenAccept(
            // A separate task, because the future would swallow a violation's exception.
            states ->
                cluster.scheduler.schedule(
                    0,
                    () -> {
                      if (hasOneMap(states)) {
                        checkCut(states);
                        onChecked.run();
                      }
                    }))
        .whenComplete((_, _) -> sendStep(new ShardRequest.ReleaseCut(cutId)));
  }

  /** Returns the storage entries of each shard. */
  List<List<ShardResponse.StorageEntry>> takeBackup() {
    List<List<ShardResponse.StorageEntry>> shards = cluster.waitFor(readCut());
    cluster.waitFor(sendStep(new ShardRequest.ReleaseCut(cutId)));
    return shards;
  }

  private CompletableFuture<List<List<ShardResponse.StorageEntry>>> readCut() {
    return sendStep(new ShardRequest.HoldChannels(cutId))
        .thenCompose(_ -> sendStep(new ShardRequest.CaptureCut(cutId)))
        .thenCompose(_ -> sendStep(new ShardRequest.ResumeChannels(cutId)))
        .thenCompose(_ -> runOnAllShards(shardId -> readShard(shardId, new ArrayList<>())));
  }

  /** Fails with a {@link ClassCastException} if a shard answers with a failure. */
  private CompletableFuture<List<ShardResponse.Done>> sendStep(ShardRequest request) {
    return runOnAllShards(
        shardId -> {
          // Shards take each step at different times.
          CompletableFuture<Boolean> delay = new CompletableFuture<>();
          cluster.scheduler.schedule(
              cluster.random.nextLong(100 * Scheduler.MILLISECOND), () -> delay.complete(true));
          return delay
              .thenCompose(_ -> cluster.submitShardRequest(shardId, request))
              .thenApply(ShardResponse.Done.class::cast);
        });
  }

  private <T> CompletableFuture<List<T>> runOnAllShards(IntFunction<CompletableFuture<T>> action) {
    List<CompletableFuture<T>> results = shardIds.stream().map(action::apply).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  ShardState restoreShard(List<ShardResponse.StorageEntry> entries) {
    return new ShardState(
        new MemoryStorage(entries),
        ShardMap.createUniform(cluster.shards.size(), false),
        Long.MAX_VALUE);
  }

  private CompletableFuture<List<ShardResponse.StorageEntry>> readShard(
      int shardId, List<ShardResponse.StorageEntry> entries) {
    byte[] afterKey = entries.isEmpty() ? new byte[0] : entries.getLast().key();
    return cluster
        .submitShardRequest(shardId, new ShardRequest.ReadCutEntries(cutId, afterKey))
        .thenCompose(
            page ->
                entries.addAll(((ShardResponse.EntryPage) page).entries())
                    ? readShard(shardId, entries)
                    : CompletableFuture.completedFuture(entries));
  }

  /**
   * The control group keeps the map from changing during a real cut. Here, such a cut is abandoned.
   */
  private boolean hasOneMap(List<ShardState> states) {
    ShardMap shardMap = states.getFirst().getShardMap();
    return shardMap.getShardIds().equals(shardIds)
        && states.stream().allMatch(state -> state.getShardMap().equals(shardMap))
        && comparisons.equals(shardIds.stream().map(cluster.catalog::getComparison).toList());
  }

  void checkCut(List<ShardState> states) {
    for (int sourceIndex = 0; sourceIndex < states.size(); sourceIndex++) {
      ShardState source = states.get(sourceIndex);
      int sourceId = shardIds.get(sourceIndex);
      if (cluster.checksState()
          && !comparisons
              .get(sourceIndex)
              .hasSeenState(source, initialEntryCounts.get(sourceIndex))) {
        throw new IllegalStateException(
            "The backup of shard %d is no state that it had after %d or more entries"
                .formatted(sourceId, initialEntryCounts.get(sourceIndex)));
      }
      for (int targetId : shardIds) {
        if (targetId != sourceId) {
          checkChannel(
              sourceId,
              targetId,
              source.outboxes[targetId],
              states.get(shardIds.indexOf(targetId)).getReceivedEnd(sourceId));
        }
      }
    }
  }

  private void checkChannel(int sourceId, int targetId, Outbox outbox, long receivedEnd) {
    // A shard whose ID was used before begins with the other shards' numbers for its predecessor.
    long inheritedReceivedEnd =
        comparisons.get(shardIds.indexOf(targetId)).getInheritedEnds(sourceId).receivedEnd();
    long inheritedSentEnd =
        comparisons.get(shardIds.indexOf(sourceId)).getInheritedEnds(targetId).sentEnd();
    if (Math.max(receivedEnd, inheritedReceivedEnd) < outbox.getTrimmedCount()
        || receivedEnd > Math.max(outbox.getNextSequence(), inheritedSentEnd)) {
      throw new IllegalStateException(
          "In the backup, shard %d has received %d messages of shard %d; expected %d to %d"
              .formatted(
                  targetId,
                  receivedEnd,
                  sourceId,
                  outbox.getTrimmedCount(),
                  outbox.getNextSequence()));
    }
  }
}
