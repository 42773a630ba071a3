package dev.leasehold.gateway.admin;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.shard.Frame;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts adding and removing shards, and reports the progress. The control group does the work. */
final class ResizeRoutes {
  private record AddBody(@Nullable Integer shardCount) {}

  private record RemoveBody(@Nullable List<@Nullable Integer> ids) {}

  private final ClusterAccess cluster;

  ResizeRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  void register(Routes routes) {
    routes.addAdmin(
        "GET", "/v1/admin/shards/change", _ -> sendRequest(new ControlRequest.GetShardProgress()));
    routes.addAdmin(
        "POST",
        "/v1/admin/shards/add",
        request ->
            sendRequest(
                new ControlRequest.AddShards(
                    RequestChecks.requireField(
                        request.readJson(AddBody.class).shardCount(), "shardCount"))));
    routes.addAdmin(
        "POST",
        "/v1/admin/shards/remove",
        request ->
            sendRequest(
                new ControlRequest.RemoveShards(
                    RequestChecks.requireField(request.readJson(RemoveBody.class).ids(), "ids")
                        .stream()
                        .map(id -> RequestChecks.requireField(id, "each of ids"))
                        .distinct()
                        .limit(Frame.MAX_SHARD_COUNT + 1)
                        .toList())));
  }

  private RouteResponse sendRequest(ControlRequest request) {
    return RouteResponse.json(
        describeProgress(cluster.queryControl(request, ControlResponse.ShardProgress.class)));
  }

  static ObjectNode describeProgress(ControlResponse.ShardProgress progress) {
    ShardPlan plan = progress.plan();
    ObjectNode change = JsonNodeFactory.instance.objectNode().put("resizing", plan.isResizing());
    plan.listFinalShardIds().forEach(change.putArray("finalShards")::add);
    long remainingPercent =
        Math.ceilDiv(100 * progress.remainingHashCount(), Math.max(1, plan.hashCountToMove()));
    return change
        .put("movedPercent", Math.max(0, 100 - remainingPercent))
        .put("maxPauseMillis", progress.maxPauseMillis())
        .put("activity", progress.activity())
        .put("lastError", progress.lastError());
  }
}
