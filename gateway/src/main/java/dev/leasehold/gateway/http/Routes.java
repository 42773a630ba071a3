package dev.leasehold.gateway.http;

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

  record Route(String method, List<String> template, boolean adminOnly, RouteHandler handler) {}

  record Match(Route route, Map<String, String> pathParameters) {}

  /** Adds a route that requires an admin token. A <code>{name}</code> matches one path segment. */
  public void addAdmin(String method, String pathTemplate, RouteHandler handler) {
    routes.add(new Route(method, splitTemplate(pathTemplate), true, handler));
  }

  /** Adds a GET route that requires no token and accepts no body. */
  public void addPublic(String pathTemplate, RouteHandler handler) {
    routes.add(new Route("GET", splitTemplate(pathTemplate), false, handler));
  }

  @Nullable Match findMatch(String method, List<String> segments) {
    for (Route route : routes) {
      if (route.method().equals(method) && route.template().size() == segments.size()) {
        Map<String, String> parameters = bindParameters(route.template(), segments);
        if (parameters != null) {
          return new Match(route, parameters);
        }
      }
    }
    return null;
  }

  private static @Nullable Map<String, String> bindParameters(
      List<String> template, List<String> segments) {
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
