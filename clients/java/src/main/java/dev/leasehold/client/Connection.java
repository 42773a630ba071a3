package dev.leasehold.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket to one gateway: matches responses to requests and detects a silent peer. All
 * methods and callbacks run on the session's thread.
 */
final class Connection {
  /** Connecting may include a TLS handshake and class loading, so it gets more time than a ping. */
  private static final int MAX_SILENT_INTERVALS_CONNECTING = 5;

  private static final int MAX_SILENT_INTERVALS = 3;

  interface Listener {
    void onOpen(Connection connection);

    void onNotification(JsonNode message);

    /** Called at most once, and not after {@link #close}. Response handlers are dropped. */
    void onFailure(String description);
  }

  private final URI uri;
  private final ScheduledExecutorService executor;
  private final Listener listener;
  private final Map<Long, Consumer<JsonNode>> responseHandlers = new HashMap<>();
  private final CompletableFuture<WebSocket> socket;
  private final Future<?> livenessTimer;

  /** The JDK allows one outstanding send, so each is chained to the previous one. */
  private CompletableFuture<WebSocket> lastSend;

  private long nextRequestId = 1;
  private int silentIntervalCount;
  private boolean closed;

  Connection(
      HttpClient httpClient,
      URI uri,
      Duration pingInterval,
      ScheduledExecutorService executor,
      Listener listener) {
    this.uri = uri;
    this.executor = executor;
    this.listener = listener;
    socket =
        httpClient
            .newWebSocketBuilder()
            .connectTimeout(pingInterval.multipliedBy(MAX_SILENT_INTERVALS_CONNECTING))
            .buildAsync(uri, new Receiver());
    lastSend = socket;
    long intervalNanos = Math.max(pingInterval.toNanos(), MILLISECONDS.toNanos(1));
    livenessTimer =
        executor.scheduleWithFixedDelay(
            this::checkLiveness, intervalNanos, intervalNanos, NANOSECONDS);
    socket.whenCompleteAsync((_, error) -> finishConnecting(error), executor);
  }

  void sendRequest(ObjectNode request, Consumer<JsonNode> responseHandler) {
    long requestId = nextRequestId++;
    responseHandlers.put(requestId, responseHandler);
    // The ID comes first, so that the server can attribute an error in the rest of the message.
    String text = Json.MAPPER.createObjectNode().put("id", requestId).setAll(request).toString();
    lastSend = lastSend.thenCompose(webSocket -> webSocket.sendText(text, true));
    lastSend.whenComplete(
        (_, error) -> {
          if (error != null) {
            executor.execute(() -> fail(error.toString()));
          }
        });
  }

  void close() {
    closed = true;
    livenessTimer.cancel(false);
    socket.thenAccept(WebSocket::abort);
  }

  private void finishConnecting(@Nullable Throwable error) {
    if (error != null) {
      fail(String.valueOf(error.getCause() == null ? error : error.getCause()));
    } else if (!closed) {
      silentIntervalCount = 0;
      listener.onOpen(this);
    }
  }

  /** Counts intervals rather than elapsed time, so a pause of this process fails no connection. */
  private void checkLiveness() {
    silentIntervalCount++;
    int limit = socket.isDone() ? MAX_SILENT_INTERVALS : MAX_SILENT_INTERVALS_CONNECTING;
    if (silentIntervalCount > limit) {
      fail("no response");
    } else if (silentIntervalCount == 2 && socket.isDone()) {
      sendRequest(Json.createRequest("ping"), _ -> {});
    }
  }

  private void fail(String description) {
    if (!closed) {
      close();
      listener.onFailure(uri + ": " + description);
    }
  }

  private void dispatchMessage(String text) {
    try {
      JsonNode message = Json.MAPPER.readTree(text);
      if (!message.has("id")) {
        listener.onNotification(message);
        return;
      }
      Consumer<JsonNode> handler = responseHandlers.remove(message.path("id").asLong());
      if (handler != null) {
        handler.accept(message);
      }
    } catch (JsonProcessingException e) {
      fail("malformed message: " + e.getOriginalMessage());
    }
  }

  private final class Receiver implements WebSocket.Listener {
    private final StringBuilder partialText = new StringBuilder();

    @Override
    public CompletionStage<?> onText(WebSocket webSocket, CharSequence data, boolean last) {
      return CompletableFuture.runAsync(
          () -> {
            silentIntervalCount = 0;
            partialText.append(data);
            webSocket.request(1);
            if (last && !closed) {
              String text = partialText.toString();
              partialText.setLength(0);
              dispatchMessage(text);
            }
          },
          executor);
    }

    @Override
    public CompletionStage<?> onClose(WebSocket webSocket, int statusCode, String reason) {
      return CompletableFuture.runAsync(
          () -> fail("closed with code " + statusCode + " " + reason), executor);
    }

    @Override
    public void onError(WebSocket webSocket, Throwable error) {
      executor.execute(() -> fail(error.toString()));
    }
  }
}
