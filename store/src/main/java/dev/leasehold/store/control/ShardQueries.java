package dev.leasehold.store.control;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.transport.ClusterRouter;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The control leader's requests to shards. Each yields a failure if it has no answer in time. */
final class ShardQueries {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private ShardQueries() {}

  static CompletableFuture<ShardResponse> askShard(
      ClusterRouter router, int shardId, ShardRequest request) {
    return router
        .sendShardRequest(shardId, request, TIMEOUT)
        .exceptionally(
            _ ->
                new ShardResponse.Failure(
                    ErrorCode.UNAVAILABLE, "shard " + shardId + " does not answer"));
  }

  /** Returns the answers by shard ID. */
  static CompletableFuture<Map<Integer, ShardResponse>> askShards(
      ClusterRouter router, List<Integer> shardIds, ShardRequest request) {
    Map<Integer, ShardResponse> responses = new TreeMap<>();
    return CompletableFuture.allOf(
            shardIds.stream()
                .map(
                    id ->
                        askShard(router, id, request)
                            .thenAccept(response -> responses.put(id, response)))
                .toArray(CompletableFuture[]::new))
        .thenApply(_ -> responses);
  }

  /** Returns the message of the first failure among {@code responses}, or null. */
  static @Nullable String findFailure(Collection<ShardResponse> responses) {
    return responses.stream()
        .filter(ShardResponse.Failure.class::isInstance)
        .map(failure -> ((ShardResponse.Failure) failure).message())
        .findFirst()
        .orElse(null);
  }
}
