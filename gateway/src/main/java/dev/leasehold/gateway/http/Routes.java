package dev.leasehold.gateway.http;

import dev.leasehold.gateway.ApiException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The table of blocking HTTP routes: everything except calls, events and WebSocket. The first
 * matching route is used. Thread-safe, so routes may be added after the server has started.
 *
 * <pre>{@code
 * routes.addAdmin("POST", "/v1/admin/nodes/{name}/drain",
 *     request -> RouteResponse.json(drainNode(request.getPathParameter("name"))));
 * }</pre>
 */
public final class Routes {
  /** The limit on an admin request's body. The token is checked before the body is buffered. */
  public static final int MAX_ADMIN_BODY_BYTES = 128 << 20;

  private final List<Route> routes = new CopyOnWriteArrayList<>();
  private volatile boolean isComplete = true;

  record Route(String method, List<String> template, boolean adminOnly, RouteHandler handler) {
    /** Returns whether the route matches every path of its length. */
    boolean isFallback() {
      return template.getFirst().startsWith("{");
    }
  }

  record Match(Route route, Map<String, String> pathParameters) {}

  /** Adds a route that requires an admin token. A <code>{name}</code> matches one path segment. */
  public void addAdmin(String method, String pathTemplate, RouteHandler handler) {
    routes.add(new Route(method, splitTemplate(pathTemplate), true, handler));
  }

  /** Adds a GET route that requires no token and accepts no body. */
  public void addPublic(String pathTemplate, RouteHandler handler) {
    routes.add(new Route("GET", splitTemplate(pathTemplate), false, handler));
  }

  /**
   * While it is false, requests get {@code unavailable}, because their route may still be added.
   */
  public void setComplete(boolean hasAllRoutes) {
    isComplete = hasAllRoutes;
  }

  @Nullable Match findMatch(String method, List<String> segments) {
    if (!isComplete) {
      throw ApiException.createGatewayUnavailable("this node is starting");
    }
    for (Route route : routes) {
      Map<String, String> parameters =
          route.method().equals(method) ? bindParameters(route.template(), segments) : null;
      if (parameters != null && (!route.isFallback() || listMethods(segments).isEmpty())) {
        return new Match(route, parameters);
      }
    }
    return null;
  }

  /** Returns the methods of the routes, other than fallbacks, that match {@code segments}. */
  List<String> listMethods(List<String> segments) {
    return routes.stream()
        .filter(route -> !route.isFallback() && bindParameters(route.template(), segments) != null)
        .map(Route::method)
        .distinct()
        .toList();
  }

  private static @Nullable Map<String, String> bindParameters(
      List<String> template, List<String> segments) {
    if (template.size() != segments.size()) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < template.size(); index++) {
      String expected = template.get(index);
      if (expected.startsWith("{")) {
        parameters.put(expected.substring(1, expected.length() - 1), segments.get(index));
      } else if (!expected.equals(segments.get(index))) {
        return null;
      }
    }
    return parameters;
  }

  private static List<String> splitTemplate(String pathTemplate) {
    return List.of(pathTemplate.substring(1).split("/", -1));
  }
}
