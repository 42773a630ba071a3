package dev.leasehold.gateway.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The report of {@code shard list}. */
final class ShardLoads {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private ShardLoads() {}

  /** Returns the shards of the cluster's {@code status}, with the load of each one that answers. */
  static ObjectNode describeShards(ClusterAccess cluster, ObjectNode status) {
    ShardMap shardMap = cluster.getShardMap();
    Map<Integer, CompletableFuture<ShardResponse>> responses = new HashMap<>();
    for (JsonNode row : status.path("shards")) {
      int shardId = row.path("id").asInt();
      responses.put(
          shardId,
          cluster
              .getControl()
              .getRouter()
              .sendShardRequest(shardId, new ShardRequest.MeasureLoad(), TIMEOUT)
              .exceptionally(_ -> new ShardResponse.Failure(ErrorCode.UNAVAILABLE, "timeout")));
    }
    ObjectNode report =
        status
            .objectNode()
            .put("mapVersion", shardMap.version())
            .put("usesPartitionKeys", shardMap.usesPartitionKeys());
    report.set("shards", status.path("shards"));
    if (status.has("shardChange")) {
      report.set("shardChange", status.get("shardChange"));
    }
    ArrayNode partitions = report.putArray("largePartitions");
    for (JsonNode row : status.path("shards")) {
      int shardId = row.path("id").asInt();
      if (requireNonNull(responses.get(shardId)).join() instanceof ShardResponse.Load load) {
        ((ObjectNode) row)
            .put("activeObjectCount", load.activeObjectCount())
            .put("recordsPerSecond", load.recordsPerSecond());
        load.largePartitions()
            .forEach(
                (key, count) ->
                    partitions
                        .addObject()
                        .put("key", key)
                        .put("shard", shardId)
                        .put("activeObjectCount", count));
      }
    }
    return report;
  }
}
