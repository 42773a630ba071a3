package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.admin.archive.LiveObjects;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The routes of {@code object restore} on a simulated cluster, without the check of releases. */
final class SimulatedLiveObjects implements LiveObjects {
  private final SimulatedCluster cluster;
  private final ShardMap shardMap;

  /** Runs once, between the next plan and its exchange. */
  Runnable beforeExchange = () -> {};

  /** The number of replies that are still to be lost. */
  int lostReplyCount;

  SimulatedLiveObjects(SimulatedCluster cluster, ShardMap shardMap) {
    this.cluster = cluster;
    this.shardMap = shardMap;
  }

  @Override
  public List<ObjectImage> readImages(List<String> objectIds) {
    List<ObjectImage> images = new ArrayList<>();
    for (String objectId : objectIds) {
      ShardResponse page =
          cluster.sendRequest(
              shardMap.getShardId(objectId), new ShardRequest.ReadObjects(List.of(objectId)));
      images.addAll(((ShardResponse.ImagePage) page).objects());
    }
    return images;
  }

  @Override
  public void checkRestoration(DataRoute.RestorationSummary summary) {
    Runnable action = beforeExchange;
    beforeExchange = () -> {};
    action.run();
  }

  @Override
  public String restoreObjects(DataRoute.RestorationCall call) throws IOException {
    SimulatedApiNode gateway = cluster.pickApiNode();
    var reply =
        cluster.submitRequest(
            gateway,
            ObjectRequest.Restore.getInitiatorId(call.callId()),
            new CallKey("operator", call.callId()),
            GatewayMessage.CallMode.CREATE,
            call.request());
    // A gateway that is killed never answers.
    if (!cluster.scheduler.runUntil(reply::isDone, 5 * Scheduler.SECOND) || lostReplyCount-- > 0) {
      throw new IOException("no reply");
    }
    return switch (reply.join()) {
      case ObjectReply.Success success -> new String(success.result(), UTF_8);
      case ObjectReply.Failure failure ->
          throw new AdminException(
              failure.code().getHttpStatus(),
              AdminClient.JSON
                  .createObjectNode()
                  .put("code", failure.code().getWireName())
                  .put("reason", failure.reason())
                  .put("detail", failure.message()));
    };
  }
}
