package dev.leasehold.server.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.gateway.admin.ClusterAccess;
import dev.leasehold.gateway.admin.ObjectCaller;
import dev.leasehold.gateway.admin.ObjectCopies;
import dev.leasehold.gateway.admin.RestorationCheck;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ShardResponse;

/** The routes behind {@code object restore}, whose plan the command line makes. */
final class RestorationRoutes {
  private RestorationRoutes() {}

  static void register(
      Routes routes, ClusterAccess cluster, ObjectCaller caller, ObjectCopies copies) {
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.READ_LIVE_OBJECTS,
        read -> new ShardResponse.ImagePage(cluster.readImages(read.objectIds()).toList(), 0));
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.CHECK_RESTORATION,
        check -> {
          new RestorationCheck(cluster, copies).checkObjects(check.images(), check.planBytes());
          return new ShardResponse.Done();
        });
    DataRoutes.addBinaryRoute(
        routes,
        DataRoute.RESTORE_OBJECTS,
        call ->
            new DataRoute.ExchangeResult(
                new String(
                    caller
                        .callObject(
                            ObjectRequest.Restore.getInitiatorId(call.callId()),
                            call.request(),
                            GatewayMessage.CallMode.CREATE,
                            call.callId())
                        .join()
                        .result(),
                    UTF_8)));
  }
}
