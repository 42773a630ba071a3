package dev.leasehold.benchmark.store;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.machine.Polling;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Blocking administrative requests to the shards' leaders, which need no gateway. */
final class ShardClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** A new leader makes no transfer for balance in its first 6 s. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(8);

  private static final int OBJECTS_PER_IMPORT = (1 << 20) / SyntheticWorld.STATE_BYTES;
  private static final int IMPORT_CONCURRENCY = 4;

  private final ClusterRouter router;
  private final ShardMap shardMap;

  /** Starts {@code router}, and waits for a leader. */
  ShardClient(ClusterRouter router) {
    this.router = router;
    router.start();
    sendRequest(0, new ShardRequest.GetStatus());
    shardMap = requireNonNull(router.getCluster()).shardMap();
  }

  int getShardCount() {
    return shardMap.getShardCount();
  }

  long sumStatuses(ToLongFunction<ShardResponse.Status> value) {
    return shardMap.getShardIds().stream()
        .map(shardId -> (ShardResponse.Status) sendRequest(shardId, new ShardRequest.GetStatus()))
        .mapToLong(value)
        .sum();
  }

  /** Returns the distinct addresses of the nodes that lead a shard. */
  List<String> listLeaderAddresses() {
    return listLeadersByShard().stream().distinct().toList();
  }

  /**
   * Waits until no shard has changed its leader for {@link #STABLE_DURATION}. The first node of a
   * new cluster leads every shard, and passes them on one by one.
   */
  void waitForStableLeaders() {
    while (shardMap.getShardCount() > 1) {
      List<String> leaders = listLeadersByShard();
      if (!Polling.waitUntil(STABLE_DURATION, () -> !listLeadersByShard().equals(leaders))) {
        return;
      }
    }
  }

  private List<String> listLeadersByShard() {
    return CompletableFuture.supplyAsync(
            () ->
                shardMap.getShardIds().stream()
                    .map(shardId -> Objects.toString(router.getLeaderAddress(shardId)))
                    .toList(),
            router.getLoop())
        .join();
  }

  /** Creates those of the world's objects that do not exist. */
  void importWorld(SyntheticWorld world) {
    world.getObjectIds().stream()
        .collect(Collectors.groupingBy(shardMap::getShardId))
        .forEach(
            (shardId, ids) ->
                Parallel.forEachIndex(
                    Math.ceilDiv(ids.size(), OBJECTS_PER_IMPORT),
                    IMPORT_CONCURRENCY,
                    index ->
                        importObjects(
                            shardId,
                            world,
                            ids.subList(
                                index * OBJECTS_PER_IMPORT,
                                Math.min(ids.size(), (index + 1) * OBJECTS_PER_IMPORT)))));
  }

  private void importObjects(int shardId, SyntheticWorld world, List<String> objectIds) {
    var random = new SplittableRandom(objectIds.hashCode());
    List<ShardRequest.ImportedObject> objects = new ArrayList<>();
    for (String objectId : objectIds) {
      byte[] state = world.generateBytes(SyntheticWorld.STATE_BYTES, random);
      objects.add(
          new ShardRequest.ImportedObject(objectId, SyntheticWorld.STATUS_FLAGS, 0, 0, state));
    }
    sendRequest(shardId, new ShardRequest.ImportObjects(objects));
  }

  private ShardResponse sendRequest(int shardId, ShardRequest request) {
    ShardResponse response = router.sendShardRequest(shardId, request, REQUEST_TIMEOUT).join();
    if (response instanceof ShardResponse.Failure failure) {
      throw new IllegalStateException(
          "shard %d refused %s: %s"
              .formatted(shardId, request.getClass().getSimpleName(), failure.message()));
    }
    return response;
  }
}
