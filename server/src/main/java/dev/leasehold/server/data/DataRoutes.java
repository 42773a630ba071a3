package dev.leasehold.server.data;

import dev.leasehold.admin.data.DataClient;
import dev.leasehold.admin.data.DataRoute;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.admin.ClusterAccess;
import dev.leasehold.gateway.admin.ObjectCaller;
import dev.leasehold.gateway.admin.ObjectCopies;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.DecodingException;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The admin routes behind import, export, audit, backup and history. Those under {@link
 * DataClient#PATH_PREFIX} have binary bodies and are private to the command line, which does the
 * work that needs the whole world, so workers hold one batch at a time.
 */
public final class DataRoutes {
  private DataRoutes() {}

  public static void register(
      Routes routes, ClusterAccess cluster, ObjectCaller caller, ObjectCopies copies) {
    RestorationRoutes.register(routes, cluster, caller, copies);
    new ImportRoutes(cluster, caller).register(routes);
    new CutRoutes(cluster).register(routes);
    addBinaryRoute(
        routes,
        DataRoute.READ_DISABLED_METHODS,
        _ -> new DataRoute.DisabledMethods(cluster.fetchSettings().disabledMethods()));
    addBinaryRoute(
        routes,
        DataRoute.READ_ACTIVE_RELEASE,
        _ -> new DataRoute.ActiveRelease(cluster.fetchSettings().activeRelease()));
    routes.addAdmin("GET", "/v1/admin/history", new HistoryRoute(cluster)::readHistory);
  }

  static <Q, R> void addBinaryRoute(Routes routes, DataRoute<Q, R> route, Function<Q, R> handler) {
    addBinaryRoute(routes, route, (body, _) -> handler.apply(body));
  }

  static <Q, R> void addBinaryRoute(
      Routes routes, DataRoute<Q, R> route, BiFunction<Q, RouteRequest, R> handler) {
    routes.addAdmin(
        "POST",
        DataClient.PATH_PREFIX + route.name(),
        request -> {
          Q body;
          try {
            body = route.requestCodec().decode(request.body());
          } catch (DecodingException error) {
            throw new ApiException(
                ErrorCode.INVALID_REQUEST, "invalid request body: " + error.getMessage(), error);
          }
          return new RouteResponse(
              200,
              "application/octet-stream",
              route.responseCodec().encode(handler.apply(body, request)));
        });
  }
}
