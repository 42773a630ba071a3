package dev.leasehold.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket to one gateway: matches responses to requests and measures its silence. All methods
 * and callbacks run on the session's thread.
 */
final class Connection {
  /** Only a backstop: the {@link Connector} starts other attempts much sooner. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(40);

  private static final int PING_AFTER_INTERVALS = 2;

  /** While a call waits, each answered ping doubles the time to the next, up to about 2 s. */
  private static final int MAX_GRACE_INTERVALS = 12;

  private static final long IDLE_PING_AFTER_MILLIS = 2000;
  private static final long MAX_ROUND_TRIP_MILLIS = 2000;

  /**
   * The round trip is a decaying maximum, so that one fast response does not hide a link's jitter.
   */
  private static final double ROUND_TRIP_DECAY = 0.75;

  /** A ping waits behind the requests that were sent before it. This is 256 kbit/s. */
  private static final int MIN_UPLOAD_CHARACTERS_PER_MILLI = 32;

  /** Pings at these distances report an upload's progress, so later data excuses no silence. */
  private static final int PING_AFTER_CHARACTERS = 16_384;

  /** Signals are dropped while the gateway has not confirmed this much: they would arrive late. */
  private static final int MAX_UNCONFIRMED_CHARACTERS = 1 << 20;

  interface Listener {
    void onOpen(Connection connection);

    /** Called before each message, and for each part of one. */
    void onInput(Connection connection);

    /** Called in each interval while a response is overdue. */
    void onSilence(Connection connection, long intervalCount);

    void onNotification(JsonNode message);

    /** Called at most once, and not after {@link #close}. Response handlers are dropped. */
    void onFailure(Connection connection, String description);
  }

  /**
   * A request without a response.
   *
   * @param isImmediate whether the gateway answers without waiting for an object
   * @param endOffset the length of this request and all earlier ones
   */
  private record PendingRequest(
      Consumer<JsonNode> handler, boolean isImmediate, long sentAtNanos, long endOffset) {}

  final URI uri;

  private final long intervalMillis;
  private final ScheduledExecutorService executor;
  private final Listener listener;
  private final Map<Long, PendingRequest> requests = new HashMap<>();
  private final CompletableFuture<WebSocket> socket;
  private final Future<?> livenessTimer;

  /** The JDK allows one outstanding send, so each is chained to the previous one. */
  private CompletableFuture<WebSocket> lastSend;

  /** The {@link #sentLength} before each unanswered ping. */
  private final Queue<Long> pingOffsets = new ArrayDeque<>();

  private long nextRequestId = 1;
  private int silentIntervalCount;

  /** The intervals after a message that do not count as silence. A new request ends them. */
  private int graceIntervalCount;

  private long idleMillis;
  private long lastPingOffset;
  private long roundTripMillis;
  private long sentLength;

  /** The part of {@link #sentLength} that the gateway is known to have read. */
  private long confirmedLength;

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
            .connectTimeout(CONNECT_TIMEOUT)
            .buildAsync(uri, new Receiver());
    lastSend = socket;
    intervalMillis = Math.max(pingInterval.toMillis(), 1);
    livenessTimer =
        executor.scheduleWithFixedDelay(
            this::checkLiveness, intervalMillis, intervalMillis, MILLISECONDS);
    socket.whenCompleteAsync((webSocket, error) -> finishConnecting(error), executor);
  }

  /** Returns the ID that the request got. */
  long sendRequest(ObjectNode request, Consumer<JsonNode> responseHandler) {
    long requestId = nextRequestId++;
    if (!request.path("op").asText().equals("ping")) {
      endGrace();
    }
    // The ID comes first, so that the server can attribute an error in the rest of the message.
    String text = Json.MAPPER.createObjectNode().put("id", requestId).setAll(request).toString();
    requests.put(
        requestId,
        new PendingRequest(
            responseHandler,
            !request.has("object"),
            System.nanoTime(),
            sentLength + text.length()));
    sendText(text);
    return requestId;
  }

  void sendSignal(JsonNode request) {
    if (sentLength - confirmedLength <= MAX_UNCONFIRMED_CHARACTERS) {
      sendText(request.toString());
    }
  }

  private void sendText(String text) {
    sentLength += text.length();
    lastSend = lastSend.thenCompose(webSocket -> webSocket.sendText(text, true));
    lastSend.whenComplete(
        (webSocket, error) -> {
          if (error != null) {
            executor.execute(() -> fail(error.toString()));
          }
        });
    if (sentLength - Math.max(confirmedLength, lastPingOffset) > PING_AFTER_CHARACTERS) {
      sendPing();
    }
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
      listener.onOpen(this);
    }
  }

  /** Counts intervals rather than elapsed time, so a pause of this process fails no connection. */
  private void checkLiveness() {
    if (!socket.isDone()) {
      return;
    }
    if (requests.isEmpty()) {
      endGrace();
      idleMillis += intervalMillis;
      if (idleMillis >= IDLE_PING_AFTER_MILLIS) {
        sendPing();
      }
      return;
    }
    if (++silentIntervalCount >= PING_AFTER_INTERVALS && pingOffsets.isEmpty()) {
      graceIntervalCount =
          Math.min(2 * graceIntervalCount + PING_AFTER_INTERVALS, MAX_GRACE_INTERVALS);
      sendPing();
    }
    long uploadLength =
        Math.max(0, (pingOffsets.isEmpty() ? sentLength : pingOffsets.element()) - confirmedLength);
    long transferMillis = 2 * roundTripMillis + uploadLength / MIN_UPLOAD_CHARACTERS_PER_MILLI;
    listener.onSilence(this, silentIntervalCount - transferMillis / intervalMillis);
  }

  private void endGrace() {
    graceIntervalCount = 0;
    silentIntervalCount = Math.max(0, silentIntervalCount);
  }

  private void sendPing() {
    lastPingOffset = sentLength;
    pingOffsets.add(sentLength);
    sendRequest(Json.createRequest("ping"), response -> pingOffsets.remove());
  }

  private void fail(String description) {
    if (!closed) {
      close();
      listener.onFailure(this, description);
    }
  }

  private void dispatchText(String text) {
    try {
      JsonNode content = Json.parseText(text);
      for (JsonNode message : content.isArray() ? content : List.of(content)) {
        if (!closed) {
          dispatchMessage(message);
        }
      }
    } catch (JsonProcessingException e) {
      fail("malformed message: " + e.getOriginalMessage());
    } catch (RuntimeException e) {
      // The next connection resends the calls and resumes the subscriptions.
      fail("cannot handle a message: " + e);
    }
  }

  private void dispatchMessage(JsonNode message) {
    if (!message.has("id")) {
      listener.onNotification(message);
      return;
    }
    PendingRequest request = requests.remove(message.path("id").asLong());
    if (request != null) {
      confirmedLength = Math.max(confirmedLength, request.endOffset());
      long elapsedMillis = NANOSECONDS.toMillis(System.nanoTime() - request.sentAtNanos());
      roundTripMillis =
          Math.min(
              Math.max(elapsedMillis, (long) (ROUND_TRIP_DECAY * roundTripMillis)),
              request.isImmediate() ? MAX_ROUND_TRIP_MILLIS : roundTripMillis);
      request.handler().accept(message);
    }
  }

  /** A binary update has a marker, the length and text of the watch's ID, and the changes. */
  private void dispatchUpdate(byte[] message) {
    try {
      listener.onNotification(
          Json.MAPPER
              .createObjectNode()
              .put("watch", Long.parseLong(new String(message, 2, message[1], UTF_8)))
              .put("changes", Arrays.copyOfRange(message, 2 + message[1], message.length)));
    } catch (RuntimeException e) {
      fail("cannot handle a binary update: " + e);
    }
  }

  private final class Receiver implements WebSocket.Listener {
    private final StringBuilder partialText = new StringBuilder();
    private final ByteArrayOutputStream partialBytes = new ByteArrayOutputStream();

    @Override
    public CompletionStage<?> onText(WebSocket webSocket, CharSequence data, boolean last) {
      return receivePart(
          webSocket,
          () -> {
            // A builder copies a CharBuffer one character at a time.
            partialText.append(data.toString());
            if (last) {
              String text = partialText.toString();
              partialText.setLength(0);
              dispatchText(text);
            }
          });
    }

    @Override
    public CompletionStage<?> onBinary(WebSocket webSocket, ByteBuffer data, boolean last) {
      return receivePart(
          webSocket,
          () -> {
            byte[] part = new byte[data.remaining()];
            data.get(part);
            partialBytes.writeBytes(part);
            if (last) {
              byte[] message = partialBytes.toByteArray();
              partialBytes.reset();
              dispatchUpdate(message);
            }
          });
    }

    private CompletionStage<?> receivePart(WebSocket webSocket, Runnable reader) {
      return CompletableFuture.runAsync(
          () -> {
            if (!closed) {
              silentIntervalCount = -graceIntervalCount;
              idleMillis = 0;
              listener.onInput(Connection.this);
              webSocket.request(1);
              reader.run();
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
