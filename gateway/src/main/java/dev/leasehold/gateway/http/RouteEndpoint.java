package dev.leasehold.gateway.http;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.http.Endpoint.BodyHandler;
import dev.leasehold.protocol.ErrorCode;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a {@link Routes} table, each request on a virtual thread. */
public final class RouteEndpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(RouteEndpoint.class);

  private final Routes routes;

  public RouteEndpoint(Routes routes) {
    this.routes = routes;
  }

  /**
   * Implements {@link Endpoint#acceptRequest}.
   *
   * @param adminCheck throws an {@link ApiException} unless the request has an admin token
   */
  public BodyHandler acceptRequest(HttpExchange exchange, Runnable adminCheck) {
    HttpRequest head = exchange.getRequest();
    // The codec drops the body of a response to HEAD.
    String method = head.method().equals(HttpMethod.HEAD) ? "GET" : head.method().name();
    QueryStringDecoder target = new QueryStringDecoder(head.uri());
    Routes.Match match = routes.findMatch(method, exchange.getPathSegments());
    if (match == null) {
      List<String> allowedMethods = routes.listMethods(exchange.getPathSegments());
      if (!allowedMethods.isEmpty()) {
        throw exchange.refuseMethod(String.join(", ", allowedMethods));
      }
      throw new ApiException(
          ErrorCode.NOT_FOUND, "no route for " + method + " " + target.rawPath());
    }
    Routes.Route route = match.route();
    if (route.adminOnly()) {
      adminCheck.run();
    }
    Map<String, List<String>> query = decodeQuery(target);
    String host = head.headers().get(HttpHeaderNames.HOST, "");
    return new BodyHandler(
        route.adminOnly() ? Routes.MAX_ADMIN_BODY_BYTES : 0,
        body ->
            Thread.startVirtualThread(
                () ->
                    serveRequest(
                        route,
                        new RouteRequest(
                            host,
                            match.pathParameters(),
                            query,
                            body,
                            exchange.getConnection().getChannel()),
                        exchange)));
  }

  private static Map<String, List<String>> decodeQuery(QueryStringDecoder target) {
    try {
      return target.parameters();
    } catch (IllegalArgumentException error) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, "malformed query string", error);
    }
  }

  private static void serveRequest(
      Routes.Route route, RouteRequest request, HttpExchange exchange) {
    Executor loop = exchange.getConnection().getChannel().eventLoop();
    try {
      RouteResponse response = route.handler().handle(request);
      loop.execute(
          () -> {
            // One value of a backup can be as large as a state, and so exceed the whole budget.
            exchange.getConnection().setOutputExempt(route.adminOnly());
            exchange.sendResponse(
                response.status(), response.contentType(), Unpooled.wrappedBuffer(response.body()));
          });
    } catch (Throwable error) {
      if (exchange.getConnection().getChannel().isActive()) {
        ApiException problem = convertError(route, error);
        loop.execute(() -> exchange.sendProblem(problem.getFailure()));
      }
    }
  }

  private static ApiException convertError(Routes.Route route, Throwable error) {
    if ((error instanceof CompletionException || error instanceof ExecutionException)
        && error.getCause() != null) {
      return convertError(route, error.getCause());
    }
    if (error instanceof ApiException problem) {
      return problem;
    }
    if (!(error instanceof TimeoutException)) {
      LOGGER.error("{} /{} failed", route.method(), String.join("/", route.template()), error);
    }
    return new ApiException(
        route.method().equals("GET") ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN,
        route.adminOnly() && error.getMessage() != null
            ? error.getMessage()
            : "the request failed; see the node's log");
  }
}
