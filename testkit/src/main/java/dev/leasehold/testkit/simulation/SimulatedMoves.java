package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.ShardResponse.MoveStatus;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StateInvariants;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredRows;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The control group's part in adding and removing shards and in moving ranges. It runs one change
 * at a time, and repeats each request until a leader answers.
 */
final class SimulatedMoves {
  private static final long POLL_INTERVAL_NANOS = 50 * Scheduler.MILLISECOND;
  private static final int MAX_SHARD_COUNT = 6;

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private ShardMap shardMap;
  private long lastMoveId;
  private boolean isChanging;
  private boolean isStopped;
  private boolean addsShards = true;

  SimulatedMoves(SimulatedCluster cluster, long seed) {
    this.cluster = cluster;
    random = new SplittableRandom(seed);
    shardMap =
        cluster
            .sendToAllShards(new ShardRequest.GetMoveStatus(), MoveStatus.class)
            .getFirst()
            .shardMap();
    lastMoveId = cluster.getTimeMicros();
  }

  /** Returns the map that all shards had after the latest change. */
  ShardMap getShardMap() {
    return shardMap;
  }

  long getLastMoveId() {
    return lastMoveId;
  }

  /** Creates a shard with the lowest free ID, which may be that of a removed one. */
  CompletableFuture<Integer> addShard() {
    int shardId =
        IntStream.iterate(0, id -> id + 1)
            .filter(id -> !shardMap.hasShard(id))
            .findFirst()
            .orElseThrow();
    cluster.catalog.createGroup(shardId, shardMap);
    return sendRequest(shardId, new ShardRequest.SetSettings(cluster.getSettings()))
        .thenCompose(_ -> publishMap(shardMap.addShard(shardId)))
        .thenApply(_ -> shardId);
  }

  /** Moves the shard's ranges to random other shards, and deletes it. */
  CompletableFuture<?> removeShard(int shardId) {
    List<HashRange> ranges = shardMap.listRanges(shardId);
    return ranges.isEmpty()
        ? publishMap(shardMap.removeShard(shardId))
            .thenRun(() -> cluster.catalog.deleteGroup(shardId))
        : moveRange(ranges.getFirst(), pickOtherShard(shardId))
            .thenCompose(_ -> removeShard(shardId));
  }

  /** Moves everything to a new shard, and removes the cluster's only other one. */
  void replaceOnlyShard() {
    int shardId = shardMap.getShardIds().getFirst();
    cluster.waitFor(addShard().thenCompose(_ -> removeShard(shardId)));
  }

  /** Runs one move, which may fail after a part of {@code range}, and returns its last status. */
  CompletableFuture<MoveStatus> moveRange(HashRange range, int destinationId) {
    int sourceId = shardMap.getShardIdOfHash(range.firstHash());
    var request =
        new ShardRequest.MoveRange(++lastMoveId, range, destinationId, shardMap.version());
    return sendRequest(sourceId, request)
        .thenCompose(response -> awaitEnd(sourceId, (MoveStatus) response));
  }

  /** Repeats {@link #moveRange} until the destination owns all of {@code range}. */
  CompletableFuture<?> moveWholeRange(HashRange range, int destinationId) {
    return moveRange(range, destinationId)
        .thenCompose(
            status ->
                status.failure() == null
                    ? CompletableFuture.completedFuture(true)
                    : moveWholeRange(findRemainder(range, destinationId), destinationId)
                        .thenApply(_ -> true));
  }

  /** Makes every shard adopt {@code latest}. */
  CompletableFuture<?> publishMap(ShardMap latest) {
    return CompletableFuture.allOf(
            cluster.listShardIds().stream()
                .map(shardId -> sendRequest(shardId, new ShardRequest.SetShardMap(latest)))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> shardMap = latest);
  }

  /** Makes one random change after another, until {@link #stopChanges}. */
  void startRandomChanges() {
    if (isStopped || (!addsShards && shardMap.getShardCount() == 1)) {
      return;
    }
    isChanging = true;
    rethrowFailure(startRandomChange())
        .thenRun(
            () -> {
              isChanging = false;
              cluster.scheduler.schedule(
                  random.nextLong(300 * Scheduler.MILLISECOND), this::startRandomChanges);
            });
  }

  /** Limits the random changes to moves and removals. */
  void stopAdditions() {
    addsShards = false;
  }

  /** Lets the open change continue, and begins no other. */
  void stopChanges() {
    isStopped = true;
  }

  /**
   * Requires that the open change ends, and that a further move succeeds. Call it without faults.
   */
  void finishChanges() {
    cluster.runUntil("the change of the shard map has ended", () -> !isChanging);
    if (shardMap.getShardCount() == 1) {
      cluster.waitFor(addShard());
    }
    HashRange range = pickRange();
    cluster.waitFor(
        moveWholeRange(range, pickOtherShard(shardMap.getShardIdOfHash(range.firstHash()))));
  }

  /**
   * Requires that all shards have one map, and that none keeps a row that only another one needs.
   */
  void checkCleanup() {
    cluster.runUntil(
        "every shard has deleted its foreign rows",
        () -> {
          cluster.runFor(Duration.ofMillis(100));
          return readStates().stream().noneMatch(state -> state.moves.mayHaveForeignObjects());
        });
    SimulatedBackup backup = new SimulatedBackup(cluster);
    List<List<ShardResponse.StorageEntry>> shards = backup.takeBackup();
    for (int index = 0; index < shards.size(); index++) {
      int shardId = cluster.listShardIds().get(index);
      StateInvariants.require(
          backup.restoreShard(shards.get(index)).getShardMap().equals(shardMap),
          "shard " + shardId,
          "it has the cluster's map");
      for (ShardResponse.StorageEntry row : shards.get(index)) {
        boolean expiresByItself =
            row.key()[0] == StorageKeys.CALL
                && StorageKeys.decodeTimedKeyTime(row.key()) != CallIds.PERMANENT;
        if (!expiresByItself) {
          StoredRows.visitObjectIds(
              row.key(),
              row.value(),
              objectId ->
                  StateInvariants.require(
                      shardMap.getShardId(objectId) == shardId
                          || row.key()[0] == StorageKeys.METADATA,
                      objectId,
                      "shard %d has no row with the prefix %c of it"
                          .formatted(shardId, (char) row.key()[0])));
        }
      }
    }
  }

  private List<ShardState> readStates() {
    SimulatedBackup backup = new SimulatedBackup(cluster);
    return backup.takeBackup().stream().map(backup::restoreShard).toList();
  }

  private CompletableFuture<?> startRandomChange() {
    int shardCount = shardMap.getShardCount();
    if (shardCount == 1 || (addsShards && shardCount < MAX_SHARD_COUNT && random.nextInt(6) == 0)) {
      return addShard();
    }
    if (random.nextInt(6) == 0) {
      return removeShard(shardMap.getShardIds().get(random.nextInt(shardCount)));
    }
    HashRange range = pickRange();
    int sourceId = shardMap.getShardIdOfHash(range.firstHash());
    CompletableFuture<MoveStatus> move = moveRange(range, pickOtherShard(sourceId));
    long moveId = lastMoveId;
    switch (random.nextInt(6)) {
      case 0 -> sendLater(sourceId, new ShardRequest.AbortMove(moveId));
      case 1 ->
          sendLater(sourceId, new ShardRequest.SuspendMove(moveId, 1, true))
              .whenComplete(
                  (_, _) -> sendLater(sourceId, new ShardRequest.SuspendMove(moveId, 2, false)));
      default -> {}
    }
    return move;
  }

  /** Returns a random range of the map, or a part of it. */
  private HashRange pickRange() {
    long hash = random.nextLong(ShardMap.HASH_LIMIT);
    HashRange owned =
        shardMap.listRanges(shardMap.getShardIdOfHash(hash)).stream()
            .filter(range -> range.contains(hash))
            .findFirst()
            .orElseThrow();
    return new HashRange(
        random.nextBoolean() ? owned.firstHash() : random.nextLong(owned.firstHash(), hash + 1),
        random.nextBoolean() ? owned.endHash() : random.nextLong(hash, owned.endHash()) + 1);
  }

  private int pickOtherShard(int shardId) {
    List<Integer> others = shardMap.getShardIds().stream().filter(id -> id != shardId).toList();
    return others.get(random.nextInt(others.size()));
  }

  /** A move hands over its lowest hashes first. */
  private HashRange findRemainder(HashRange range, int destinationId) {
    return shardMap.listRanges(destinationId).stream()
        .filter(moved -> moved.contains(range.firstHash()))
        .map(moved -> new HashRange(moved.endHash(), range.endHash()))
        .findFirst()
        .orElse(range);
  }

  private CompletableFuture<MoveStatus> awaitEnd(int sourceId, MoveStatus status) {
    if (status.stage() == ShardResponse.MoveStage.ENDED) {
      shardMap = status.shardMap();
      return CompletableFuture.completedFuture(status);
    }
    return delayBy(POLL_INTERVAL_NANOS)
        .thenCompose(_ -> sendRequest(sourceId, new ShardRequest.GetMoveStatus()))
        .thenCompose(response -> awaitEnd(sourceId, (MoveStatus) response));
  }

  /** The request may arrive before its move, or after later ones. */
  private CompletableFuture<ShardResponse> sendLater(int shardId, ShardRequest request) {
    return delayBy(random.nextLong(Scheduler.SECOND))
        .thenCompose(_ -> cluster.submitShardRequest(shardId, request));
  }

  /** Fails if the shard refuses {@code request}. */
  private CompletableFuture<ShardResponse> sendRequest(int shardId, ShardRequest request) {
    return cluster
        .submitShardRequest(shardId, request)
        .exceptionallyCompose(_ -> sendRequest(shardId, request))
        .thenApply(
            response -> {
              if (response instanceof ShardResponse.Failure failure) {
                throw new IllegalStateException(
                    "Shard %d answered %s with %s".formatted(shardId, request, failure));
              }
              return response;
            });
  }

  private CompletableFuture<?> delayBy(long delayNanos) {
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    cluster.scheduler.schedule(delayNanos, () -> delay.complete(true));
    return delay;
  }

  /** Ends the simulation if {@code change} fails. The future would hide the exception. */
  private CompletableFuture<?> rethrowFailure(CompletableFuture<?> change) {
    return change.whenComplete(
        (_, error) -> {
          if (error != null) {
            cluster.scheduler.schedule(0, change::join);
          }
        });
  }
}
