package dev.leasehold.testkit.chaos;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import dev.leasehold.testkit.history.Operation;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends single attempts over HTTP or WebSocket. It shares no code with the product's clients, and
 * returns each response in the WebSocket form: {@code {result, version}} or {@code {error}}.
 */
final class ApiConnections implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<LocalNode, Session> sessions = new ConcurrentHashMap<>();
  private final AtomicLong lastRequestId = new AtomicLong();
  private final String authorization;

  ApiConnections(String token) {
    authorization = "Bearer " + token;
  }

  JsonNode callOverHttp(LocalNode gateway, Operation operation, Duration timeout)
      throws InterruptedException {
    return send(
        createRequest(gateway, operation.object() + "/calls/" + operation.method())
            .header("Idempotency-Key", operation.callId())
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(operation.encodeArguments())),
        timeout);
  }

  JsonNode callOverWebSocket(LocalNode gateway, Operation operation, Duration timeout)
      throws InterruptedException {
    long requestId = lastRequestId.incrementAndGet();
    ObjectNode request =
        JSON.createObjectNode()
            .put("id", requestId)
            .put("op", "call")
            .put("object", operation.object())
            .put("method", operation.method())
            .put("callId", operation.callId());
    request.set("args", operation.arguments());
    Session session =
        sessions.compute(
            gateway,
            (_, existing) -> existing == null || existing.closed ? new Session(gateway) : existing);
    try {
      return session
          .send(requestId, request.toString())
          .get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return createError(
          session.opened.isCompletedExceptionally() ? Completion.NOT_SENT : Completion.NO_RESPONSE,
          e);
    }
  }

  /** Returns the inspection document or {@code {error}}. */
  JsonNode inspect(LocalNode gateway, String objectId, Duration timeout)
      throws InterruptedException {
    return send(createRequest(gateway, objectId), timeout);
  }

  /** Opens the stream of server-sent events that follow {@code lastEventNumber}. */
  InputStream openEvents(LocalNode gateway, String objectId, long lastEventNumber)
      throws IOException, InterruptedException {
    HttpRequest request =
        createRequest(gateway, objectId + "/events")
            .header("Last-Event-ID", Long.toString(lastEventNumber))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.ofInputStream()).body();
  }

  @Override
  public void close() {
    sessions.values().forEach(session -> session.opened.thenAccept(WebSocket::abort));
    http.shutdownNow();
  }

  private HttpRequest.Builder createRequest(LocalNode gateway, String objectPath) {
    return HttpRequest.newBuilder(gateway.toUrl().resolve("/v1/objects/" + objectPath))
        .header("Authorization", authorization);
  }

  private JsonNode send(HttpRequest.Builder request, Duration timeout) throws InterruptedException {
    var pendingResponse = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> response =
          pendingResponse.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      JsonNode body = JSON.readTree(response.body());
      return response.statusCode() == 200 ? body : JSON.createObjectNode().set("error", body);
    } catch (ExecutionException | TimeoutException e) {
      return createError(
          e.getCause() instanceof ConnectException ? Completion.NOT_SENT : Completion.NO_RESPONSE,
          e);
    } catch (IOException e) {
      return createError("malformed_response", e);
    } finally {
      pendingResponse.cancel(true);
    }
  }

  private static JsonNode createError(String code, Exception cause) {
    ObjectNode response = JSON.createObjectNode();
    response.putObject("error").put("code", code).put("detail", cause.toString());
    return response;
  }

  /** One WebSocket with pipelined requests. */
  private final class Session implements WebSocket.Listener {
    private final Map<Long, CompletableFuture<JsonNode>> pendingResponses =
        new ConcurrentHashMap<>();
    private final StringBuilder message = new StringBuilder();
    private final CompletableFuture<WebSocket> opened;
    private CompletableFuture<WebSocket> lastSend;
    private volatile boolean closed;

    Session(LocalNode gateway) {
      opened =
          http.newWebSocketBuilder()
              .header("Authorization", authorization)
              .buildAsync(URI.create("ws://" + gateway.formatAddress() + "/v1/ws"), this);
      lastSend = opened;
    }

    synchronized CompletableFuture<JsonNode> send(long requestId, String request) {
      CompletableFuture<JsonNode> response = new CompletableFuture<>();
      pendingResponses.put(requestId, response);
      // The JDK permits one outstanding send. Asynchronous chaining keeps the stack shallow.
      lastSend = lastSend.thenComposeAsync(socket -> socket.sendText(request, true));
      lastSend.whenComplete(
          (_, failure) -> {
            if (failure != null || closed) {
              failPendingRequests(new IOException("the WebSocket is closed", failure));
            }
          });
      return response;
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
      message.append(part);
      if (last) {
        try {
          JsonNode response = JSON.readTree(message.toString());
          Optional.ofNullable(pendingResponses.remove(response.path("id").asLong()))
              .ifPresent(pending -> pending.complete(response));
        } catch (JsonProcessingException e) {
          pendingResponses
              .values()
              .forEach(pending -> pending.complete(createError("malformed_response", e)));
        }
        message.setLength(0);
      }
      socket.request(1);
      return null;
    }

    @Override
    public @Nullable CompletionStage<?> onClose(WebSocket socket, int statusCode, String reason) {
      failPendingRequests(new IOException("the WebSocket closed with status " + statusCode));
      return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable failure) {
      failPendingRequests(failure);
    }

    private void failPendingRequests(Throwable failure) {
      closed = true;
      pendingResponses.values().forEach(pending -> pending.completeExceptionally(failure));
    }
  }
}
