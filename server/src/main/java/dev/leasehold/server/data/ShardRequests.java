package dev.leasehold.server.data;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.admin.ClusterAccess;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Blocking requests to shard leaders, for route handlers. A failure is thrown as an {@link
 * ApiException}.
 */
final class ShardRequests {
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private final ClusterAccess cluster;

  ShardRequests(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  ShardResponse sendToShard(int shardId, ShardRequest request) {
    return sendRequests(Map.of(shardId, request), DEFAULT_TIMEOUT).getFirst();
  }

  List<ShardResponse> sendToAllShards(ShardRequest request, Duration timeout) {
    return sendToEachShard(_ -> request, timeout);
  }

  List<ShardResponse> sendToEachShard(
      Function<Integer, ShardRequest> createRequest, Duration timeout) {
    return sendRequests(
        cluster.getShardMap().getShardIds().stream()
            .collect(Collectors.toMap(shardId -> shardId, createRequest)),
        timeout);
  }

  /** Does not wait for the responses, and ignores failures. */
  void notifyAllShards(ShardRequest request, Duration timeout) {
    for (int shardId : cluster.getShardMap().getShardIds()) {
      cluster.getControl().getRouter().sendShardRequest(shardId, request, timeout);
    }
  }

  /** Sends one request to each shard that has some of {@code values}. */
  <T> List<ShardResponse> sendByObjectId(
      List<T> values,
      Function<T, String> getObjectId,
      Function<List<T>, ShardRequest> createRequest) {
    return cluster.runWithStableMap(
        "an import",
        () -> sendRequests(groupByShard(values, getObjectId, createRequest), DEFAULT_TIMEOUT));
  }

  private <T> Map<Integer, ShardRequest> groupByShard(
      List<T> values,
      Function<T, String> getObjectId,
      Function<List<T>, ShardRequest> createRequest) {
    return values.stream()
        .collect(
            Collectors.groupingBy(
                value -> cluster.getShardMap().getShardId(getObjectId.apply(value)),
                Collectors.collectingAndThen(Collectors.toList(), createRequest)));
  }

  private List<ShardResponse> sendRequests(Map<Integer, ShardRequest> requests, Duration timeout) {
    List<CompletableFuture<ShardResponse>> responses = new ArrayList<>();
    requests.forEach(
        (shardId, request) ->
            responses.add(
                cluster
                    .getControl()
                    .getRouter()
                    .sendShardRequest(shardId, request, timeout)
                    .exceptionally(
                        error ->
                            new ShardResponse.Failure(
                                ErrorCode.UNAVAILABLE,
                                "shard " + shardId + " did not answer: " + error.getMessage()))));
    return responses.stream().map(ShardRequests::awaitSuccess).toList();
  }

  private static ShardResponse awaitSuccess(CompletableFuture<ShardResponse> future) {
    ShardResponse response = future.join();
    if (response instanceof ShardResponse.Failure failure) {
      throw new ApiException(failure.code(), failure.message());
    }
    if (response instanceof ShardResponse.WrongShard) {
      throw new ApiException(
          ErrorCode.UNAVAILABLE, "a range has just moved to another shard; repeat the request");
    }
    return response;
  }
}
