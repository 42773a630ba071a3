package dev.leasehold.server;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.store.StoreMaintenance;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.netty.NettyNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The admin routes that rebuild and remove store nodes. Each answers when its operation has ended.
 */
final class StoreRoutes {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreRoutes.class);
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);

  private interface Operation {
    void run(StoreMaintenance maintenance, String nodeName)
        throws IOException, InterruptedException;
  }

  private StoreRoutes() {}

  static void register(Routes routes, NettyNetwork network, ClusterRouter router) {
    routes.addAdmin(
        "POST",
        "/v1/admin/nodes/{name}/replace",
        request -> runOperation(request, network, router, StoreMaintenance::rebuildNode));
    routes.addAdmin(
        "POST",
        "/v1/admin/nodes/{name}/remove",
        request -> runOperation(request, network, router, StoreMaintenance::removeNode));
  }

  private static RouteResponse runOperation(
      RouteRequest request, NettyNetwork network, ClusterRouter router, Operation operation)
      throws InterruptedException {
    String name = request.getPathParameter("name");
    LinkMessage.Welcome cluster =
        CompletableFuture.supplyAsync(router::getCluster, router.getLoop()).join();
    List<String> addresses = cluster == null ? List.of() : cluster.storeAddresses();
    try (StoreMaintenance maintenance =
        new StoreMaintenance(network, addresses, STEP_TIMEOUT, LOGGER::info)) {
      operation.run(maintenance, name);
      return RouteResponse.json(Map.of("name", name));
    } catch (IllegalArgumentException error) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage()), error);
    } catch (IOException error) {
      throw new ApiException(ErrorCode.OUTCOME_UNKNOWN, String.valueOf(error.getMessage()), error);
    }
  }
}
