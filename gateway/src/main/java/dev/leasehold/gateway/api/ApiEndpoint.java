package dev.leasehold.gateway.api;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.Authenticator;
import dev.leasehold.gateway.auth.Principal;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.gateway.http.Endpoint;
import dev.leasehold.gateway.http.HttpExchange;
import dev.leasehold.gateway.http.RouteEndpoint;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.gateway.http.WebSocketConnection;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Consumer;

/**
 * Serves {@code /v1/objects} and {@code /v1/ws} on the event loop, and delegates other requests.
 */
public final class ApiEndpoint implements Endpoint {
  private static final List<String> WEBSOCKET_PATH = List.of("v1", "ws");
  private static final List<String> OBJECTS_PATH = List.of("v1", "objects");

  private final ObjectApi api;
  private final Authenticator authenticator;
  private final Endpoint routeEndpoint;

  public ApiEndpoint(ObjectApi api, Authenticator authenticator, Routes routes) {
    this.api = api;
    this.authenticator = authenticator;
    this.routeEndpoint =
        new RouteEndpoint(
            routes, exchange -> authenticator.requireAdmin(exchange.getBearerToken()));
  }

  @Override
  public BodyHandler acceptRequest(HttpExchange exchange) {
    List<String> path = exchange.getPathSegments();
    HttpMethod method = exchange.getRequest().method();
    boolean isGet = method.equals(HttpMethod.GET);
    if (path.size() >= 4 && path.subList(0, 2).equals(OBJECTS_PATH)) {
      String objectId = path.get(2) + "/" + path.get(3);
      if (method.equals(HttpMethod.POST) && path.size() == 6 && path.get(4).equals("calls")) {
        return acceptCall(exchange, objectId, path.get(5));
      } else if (isGet && path.size() == 5 && path.get(4).equals("events")) {
        return acceptSubscription(exchange, objectId);
      } else if (isGet && path.size() == 4) {
        return acceptInspection(exchange, objectId);
      }
    } else if (isGet && path.equals(WEBSOCKET_PATH)) {
      return acceptWebSocket(exchange);
    }
    return routeEndpoint.acceptRequest(exchange);
  }

  @Override
  public void onRefusal(ApiException error) {
    api.countRefusal(error);
  }

  private BodyHandler acceptCall(HttpExchange exchange, String objectId, String method) {
    Principal principal = authenticator.authenticate(exchange.getBearerToken());
    HttpHeaders headers = exchange.getRequest().headers();
    String caller = headers.get("Leasehold-Caller");
    String callId = headers.get("Idempotency-Key");
    long timeoutMillis =
        parseLongHeader(headers, "Leasehold-Timeout-Ms", Call.DEFAULT_TIMEOUT_MILLIS);
    return new BodyHandler(
        Arguments.MAX_BYTES,
        body ->
            api.submitCall(
                principal,
                new InvocationRequest(
                    objectId,
                    method,
                    Arguments.parse(body),
                    callId == null ? null : HttpExchange.decodeUtf8(callId),
                    caller == null ? null : HttpExchange.decodePercentEscapes(caller),
                    timeoutMillis),
                reply -> sendCallReply(exchange, reply)));
  }

  private static void sendCallReply(HttpExchange exchange, ObjectReply reply) {
    switch (reply) {
      case ObjectReply.Success(byte[] result, long version) ->
          exchange.sendResponse(
              200,
              HttpHeaderValues.APPLICATION_JSON,
              exchange
                  .createJsonBody(result.length + 48)
                  .putJson("result", result)
                  .putNumber("version", version)
                  .finish());
      case ObjectReply.Failure failure -> exchange.sendProblem(failure);
    }
  }

  private BodyHandler acceptInspection(HttpExchange exchange, String objectId) {
    authenticator.requireAdmin(exchange.getBearerToken());
    Consumer<ObjectReply> responder =
        reply -> {
          switch (reply) {
            case ObjectReply.Success success ->
                exchange.sendResponse(
                    200,
                    HttpHeaderValues.APPLICATION_JSON,
                    Unpooled.wrappedBuffer(success.result()));
            case ObjectReply.Failure failure -> exchange.sendProblem(failure);
          }
        };
    return new BodyHandler(
        0,
        _ ->
            api.submitOperatorCall(
                objectId,
                new ObjectRequest.Inspect(),
                GatewayMessage.CallMode.READ,
                null,
                responder));
  }

  private BodyHandler acceptSubscription(HttpExchange exchange, String objectId) {
    Principal principal = authenticator.authenticate(exchange.getBearerToken());
    long afterNumber =
        parseLongHeader(exchange.getRequest().headers(), "Last-Event-ID", Subscription.FROM_NOW);
    return new BodyHandler(
        0,
        _ -> {
          EventStream stream = new EventStream(exchange, () -> authenticator.isValid(principal));
          Subscription subscription =
              api.createSubscription(principal, objectId, afterNumber, stream);
          stream.attachSubscription(subscription);
          api.startSubscription(subscription);
        });
  }

  private BodyHandler acceptWebSocket(HttpExchange exchange) {
    String token = exchange.getBearerToken();
    Principal principal = token == null ? null : authenticator.authenticate(token);
    return new BodyHandler(
        0,
        _ ->
            WebSocketConnection.upgrade(
                exchange, socket -> new WebSocketSession(socket, api, authenticator, principal)));
  }

  private static long parseLongHeader(HttpHeaders headers, String name, long defaultValue) {
    String value = headers.get(name);
    return value == null || value.isEmpty() ? defaultValue : RouteRequest.parseLong(name, value);
  }
}
