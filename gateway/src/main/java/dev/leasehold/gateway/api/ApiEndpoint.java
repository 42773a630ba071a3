package dev.leasehold.gateway.api;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.auth.Authenticator;
import dev.leasehold.gateway.auth.Principal;
import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.Subscription;
import dev.leasehold.gateway.forwarding.TypeCalls;
import dev.leasehold.gateway.http.Endpoint;
import dev.leasehold.gateway.http.HttpExchange;
import dev.leasehold.gateway.http.RouteEndpoint;
import dev.leasehold.gateway.http.RouteRequest;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.gateway.http.WebSocketConnection;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /v1/objects}, {@code /v1/types} and {@code /v1/ws} on the event loop, and delegates
 * other requests.
 */
public final class ApiEndpoint implements Endpoint {
  private static final List<String> WEBSOCKET_PATH = List.of("v1", "ws");
  private static final List<String> OBJECTS_PATH = List.of("v1", "objects");
  private static final List<String> TYPES_PATH = List.of("v1", "types");

  /** The wildcard, which tracing headers need, does not cover Authorization. */
  private static final String CROSS_ORIGIN_HEADERS =
      "Authorization, Content-Type, Idempotency-Key, Last-Event-ID, Leasehold-Caller, Leasehold-Timeout-Ms, *";

  private final ObjectApi api;
  private final Authenticator authenticator;
  private final RouteEndpoint routeEndpoint;

  private final CompletableFuture<?> startup;

  /** WebSocket handshakes wait until {@code startup} has completed. */
  public ApiEndpoint(
      ObjectApi api, Authenticator authenticator, Routes routes, CompletableFuture<?> startup) {
    this.startup = startup;
    this.api = api;
    this.authenticator = authenticator;
    this.routeEndpoint = new RouteEndpoint(routes);
  }

  @Override
  public BodyHandler acceptRequest(HttpExchange exchange) {
    // A refusal would cost the client and another gateway, which may be starting too, a new TLS
    // handshake.
    if (!startup.isDone() && exchange.getPathSegments().equals(WEBSOCKET_PATH)) {
      return deferRequest(exchange, 0, startup, () -> acceptRequest(exchange));
    }
    if (exchange.getRequest().uri().startsWith("/v1/objects/")) {
      exchange.allowAnyOrigin();
    }
    String token = exchange.getBearerToken();
    CompletableFuture<Principal> verification = authenticator.startVerification(token);
    if (verification == null) {
      return routeRequest(exchange, () -> authenticator.authenticate(token));
    }
    return deferRequest(
        exchange,
        Arguments.MAX_BYTES,
        verification,
        () -> routeRequest(exchange, () -> Authenticator.getPrincipal(verification)));
  }

  @Override
  public void onRefusal(ApiException error) {
    api.countRefusal(error);
  }

  /**
   * Reads the body, and passes it to the result of {@code acceptance} once {@code precondition} has
   * completed.
   */
  private BodyHandler deferRequest(
      HttpExchange exchange,
      int maxBodyBytes,
      CompletableFuture<?> precondition,
      Supplier<BodyHandler> acceptance) {
    return new BodyHandler(
        maxBodyBytes,
        body ->
            precondition.whenCompleteAsync(
                (_, _) -> serveDeferredRequest(exchange, acceptance, body),
                exchange.getConnection().getChannel().eventLoop()));
  }

  private void serveDeferredRequest(
      HttpExchange exchange, Supplier<BodyHandler> acceptance, byte[] body) {
    if (!exchange.getConnection().getChannel().isActive()) {
      return;
    }
    try {
      acceptance.get().action().accept(body);
    } catch (ApiException error) {
      onRefusal(error);
      exchange.sendProblem(error.getFailure());
    }
  }

  /** {@code principal} throws an {@link ApiException} unless the request has a valid token. */
  private BodyHandler routeRequest(HttpExchange exchange, Supplier<Principal> principal) {
    List<Principal> usedPrincipals = new ArrayList<>(1);
    BodyHandler handler =
        selectHandler(
            exchange,
            () -> {
              usedPrincipals.add(principal.get());
              return usedPrincipals.getLast();
            });
    // The body can arrive long after the head that was authorized.
    return new BodyHandler(
        handler.maxBytes(),
        body -> {
          usedPrincipals.forEach(authenticator::requireValid);
          handler.action().accept(body);
        });
  }

  private BodyHandler selectHandler(HttpExchange exchange, Supplier<Principal> principal) {
    List<String> path = exchange.getPathSegments();
    if (path.size() >= 4 && path.subList(0, 2).equals(OBJECTS_PATH)) {
      String objectId = path.get(2) + "/" + path.get(3);
      if (exchange.getRequest().method().equals(HttpMethod.OPTIONS)) {
        return new BodyHandler(0, _ -> exchange.sendPreflightResponse(CROSS_ORIGIN_HEADERS));
      } else if (path.size() == 6 && path.get(4).equals("calls")) {
        exchange.requireMethod(HttpMethod.POST);
        return acceptCall(exchange, principal.get(), objectId, path.get(5));
      } else if (path.size() == 5 && path.get(4).equals("events")) {
        exchange.requireMethod(HttpMethod.GET);
        return acceptSubscription(exchange, principal.get(), objectId);
      } else if (path.size() == 4) {
        exchange.requireMethod(HttpMethod.GET);
        principal.get().requireAdmin();
        return acceptInspection(exchange, objectId);
      }
    } else if (path.size() == 4 && path.subList(0, 2).equals(TYPES_PATH)) {
      exchange.requireMethod(HttpMethod.POST);
      return acceptCall(exchange, principal.get(), TypeCalls.ID_PREFIX + path.get(2), path.get(3));
    } else if (path.equals(WEBSOCKET_PATH)) {
      exchange.requireMethod(HttpMethod.GET);
      return acceptWebSocket(exchange, exchange.getBearerToken() == null ? null : principal.get());
    }
    return routeEndpoint.acceptRequest(exchange, () -> principal.get().requireAdmin());
  }

  private BodyHandler acceptCall(
      HttpExchange exchange, Principal principal, String objectId, String method) {
    HttpHeaders headers = exchange.getRequest().headers();
    String caller = headers.get("Leasehold-Caller");
    String callId = readCallId(headers);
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
                    callId,
                    caller == null ? null : HttpExchange.decodePercentEscapes(caller),
                    timeoutMillis),
                reply -> sendCallReply(exchange, reply)));
  }

  private static @Nullable String readCallId(HttpHeaders headers) {
    String plainId = headers.get("Idempotency-Key");
    String encodedId = headers.get("Leasehold-Call-Id");
    if (encodedId == null) {
      return plainId == null ? null : HttpExchange.decodeUtf8(plainId);
    }
    if (plainId != null) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST, "give either Idempotency-Key or Leasehold-Call-Id, not both");
    }
    return HttpExchange.decodePercentEscapes(encodedId);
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

  private BodyHandler acceptSubscription(
      HttpExchange exchange, Principal principal, String objectId) {
    long afterNumber =
        parseLongHeader(exchange.getRequest().headers(), "Last-Event-ID", Subscription.FROM_NOW);
    return new BodyHandler(
        0,
        _ -> {
          EventStream stream = new EventStream(exchange, () -> authenticator.isValid(principal));
          Subscription subscription =
              api.createSubscription(principal, objectId, afterNumber, stream, null);
          stream.attachSubscription(subscription);
          api.startSubscription(subscription);
        });
  }

  private BodyHandler acceptWebSocket(HttpExchange exchange, @Nullable Principal principal) {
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
