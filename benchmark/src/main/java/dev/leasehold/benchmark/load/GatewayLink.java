package dev.leasehold.benchmark.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one client connected to a gateway that answers, and subscribed to its objects.
 *
 * <p>As in the client libraries, a silent gateway is left only if a connection to an alternative is
 * complete before its next message. The two sockets are {@code index} and {@code ~index}.
 */
final class GatewayLink {
  /** The interval of {@link #checkLiveness} while the generator itself keeps up. */
  static final long LIVENESS_INTERVAL_MILLIS = 100;

  // These follow the defaults of the client libraries.
  private static final int CHECKS_BEFORE_PING = 3;
  private static final int MAX_GRACE_CHECKS = 18;
  private static final int CHECKS_BEFORE_DISCONNECT = 6;
  private static final int MAX_TIMEOUT_SHIFT = 4;
  private static final long SUSPICION_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_ROUND_TRIP_MILLIS = 2000;
  private static final double ROUND_TRIP_DECAY = 0.75;

  private enum State {
    WAITING,
    HANDSHAKING,
    CONNECTED,
    CLOSING
  }

  private enum AlternativeState {
    NONE,
    QUEUED,
    HANDSHAKING,
    CLOSING
  }

  private final ClientEnvironment environment;
  private final int index;
  private final SimulatedClient client;
  private State state = State.WAITING;
  private AlternativeState alternativeState = AlternativeState.NONE;
  private int socketId;
  private @Nullable URI gatewayUrl;
  private @Nullable URI alternativeUrl;

  /** The gateway of the running handshake. The two sockets never have one at the same time. */
  private @Nullable URI handshakeUrl;

  private int silentCheckCount;

  /** The checks after a message that do not count as silence. A new request ends them. */
  private int graceCheckCount;

  private int silentGatewayCount;
  private long suspectedAtNanos;
  private boolean isPingPending;
  private long pingSentNanos;
  private long roundTripMillis;
  private int connectionCount;

  /** Connections and subscriptions that have failed since the last successful response. */
  private int failureCount;

  GatewayLink(ClientEnvironment environment, int index, SimulatedClient client) {
    this.environment = environment;
    this.index = index;
    this.client = client;
    socketId = index;
  }

  static int toClientIndex(int socketId) {
    return Math.max(socketId, ~socketId);
  }

  boolean isCurrentSocket(int id) {
    return id == socketId;
  }

  boolean isConnected() {
    return state == State.CONNECTED;
  }

  void connect() {
    environment.handshakes().startHandshake(this::openSocket);
  }

  /** Closes the connection, after which the link connects to another gateway. */
  void disconnect() {
    if (isConnected()) {
      state = State.CLOSING;
      environment.pool().disconnect(socketId);
    }
  }

  void sendText(String text) {
    graceCheckCount = 0;
    silentCheckCount = Math.max(0, silentCheckCount);
    writeText(text);
  }

  private void writeText(String text) {
    environment.pool().send(socketId, ByteBufUtil.writeUtf8(ByteBufAllocator.DEFAULT, text));
  }

  /**
   * Detects a silent gateway; call it while a response is outstanding. Silence is counted in checks
   * and not in time, so that a stall of the generator is not taken for one of the gateway.
   */
  void checkLiveness() {
    if (!isConnected()) {
      return;
    }
    long maxCheckCount =
        ((long) CHECKS_BEFORE_DISCONNECT << Math.min(silentGatewayCount, MAX_TIMEOUT_SHIFT))
            + 2 * roundTripMillis / LIVENESS_INTERVAL_MILLIS;
    if (++silentCheckCount >= CHECKS_BEFORE_PING && !isPingPending) {
      isPingPending = true;
      pingSentNanos = environment.getTimeNanos();
      graceCheckCount = Math.min(2 * graceCheckCount + CHECKS_BEFORE_PING, MAX_GRACE_CHECKS);
      writeText("{\"id\":\"ping\",\"op\":\"ping\"}");
    } else if (silentCheckCount >= maxCheckCount && alternativeState == AlternativeState.NONE) {
      silentGatewayCount++;
      suspectedAtNanos = environment.getTimeNanos();
      environment.currentStatistics().get().countOutcome(LoadGenerator.SILENT_GATEWAY);
      alternativeState = AlternativeState.QUEUED;
      environment.handshakes().startHandshake(this::openAlternative);
    }
  }

  /** Makes the alternative the current socket, unless it was cancelled. Returns whether it did. */
  boolean adoptAlternative() {
    if (alternativeState != AlternativeState.HANDSHAKING) {
      return false;
    }
    socketId = ~socketId;
    gatewayUrl = alternativeUrl;
    closeOtherSocket();
    return true;
  }

  void onOtherSocketClosed() {
    changeAlternativeState(AlternativeState.NONE);
  }

  /** A call's latency includes the object's time, so it can only lower the round trip. */
  void recordCallResponse(long dueNanos) {
    updateRoundTrip(dueNanos, roundTripMillis);
  }

  void onConnected() {
    changeState(State.CONNECTED);
    connectionCount++;
    isPingPending = false;
    silentCheckCount = 0;
    client.getSubscriptions().forEach(subscription -> sendText(subscription.formatRequest()));
  }

  void onClosed() {
    changeState(State.WAITING);
    closeOtherSocket();
    int backoffMillis = Backoff.drawDelayMillis(failureCount++, environment.random());
    environment.scheduleAction(this::connect, backoffMillis);
  }

  /** Handles {@code message} unless it is the response to a call, and returns whether it did. */
  boolean handleMessage(JsonNode message) {
    silentCheckCount = -graceCheckCount;
    closeOtherSocket();
    if (silentGatewayCount > 0
        && environment.getTimeNanos() - suspectedAtNanos > SUSPICION_MEMORY_NANOS) {
      silentGatewayCount = 0;
    }
    if (message.has("result")) {
      failureCount = 0;
    }
    if (message.path("id").isNumber()) {
      return false;
    }
    String object = message.path(message.has("id") ? "id" : "object").asText();
    if (object.equals("ping")) {
      isPingPending = false;
      updateRoundTrip(pingSentNanos, MAX_ROUND_TRIP_MILLIS);
    }
    Subscription subscription = findSubscription(object);
    if (subscription != null && message.path("error").path("code").asText().equals("overloaded")) {
      subscribeAfterBackoff(subscription);
    } else if (isRetryableError(message)) {
      disconnect();
    } else if (subscription != null && (message.has("eventId") || message.has("gap"))) {
      subscription.acceptMessage(
          message, environment.currentStatistics().get(), environment.violations());
    } else if (message.has("error") || message.has("eventId")) {
      environment.violations().add("Unexpected message: " + message);
    }
    return true;
  }

  static boolean isRetryableError(JsonNode message) {
    return switch (message.path("error").path("code").asText()) {
      case "unavailable", "overloaded", "outcome_unknown" -> true;
      default -> false;
    };
  }

  private void updateRoundTrip(long sentNanos, long maxMillis) {
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(environment.getTimeNanos() - sentNanos);
    roundTripMillis =
        Math.min(Math.max(elapsedMillis, (long) (ROUND_TRIP_DECAY * roundTripMillis)), maxMillis);
  }

  private @Nullable Subscription findSubscription(String object) {
    for (Subscription subscription : client.getSubscriptions()) {
      if (subscription.getObject().equals(object)) {
        return subscription;
      }
    }
    return null;
  }

  private void subscribeAfterBackoff(Subscription subscription) {
    int expectedConnectionCount = connectionCount;
    environment.scheduleAction(
        () -> {
          if (isConnected() && connectionCount == expectedConnectionCount) {
            sendText(subscription.formatRequest());
          }
        },
        Backoff.drawDelayMillis(failureCount++, environment.random()));
  }

  private void changeState(State next) {
    if (state == State.HANDSHAKING) {
      setHandshakeUrl(null);
      endHandshake();
    }
    state = next;
  }

  private void changeAlternativeState(AlternativeState next) {
    if (alternativeState == AlternativeState.HANDSHAKING) {
      setHandshakeUrl(null);
      endHandshake();
    }
    alternativeState = next;
  }

  private void setHandshakeUrl(@Nullable URI url) {
    if (handshakeUrl != null) {
      environment.handshakes().adjustRunningCount(handshakeUrl, -1);
    }
    handshakeUrl = url;
    if (url != null) {
      environment.handshakes().adjustRunningCount(url, 1);
    }
  }

  private void endHandshake() {
    environment.handshakes().endHandshake(start -> environment.scheduleAction(start, 0));
  }

  private void closeOtherSocket() {
    if (alternativeState == AlternativeState.QUEUED) {
      alternativeState = AlternativeState.NONE;
    } else if (alternativeState == AlternativeState.HANDSHAKING) {
      changeAlternativeState(AlternativeState.CLOSING);
      environment.pool().disconnect(~socketId);
    }
  }

  private void openSocket() {
    state = State.HANDSHAKING;
    URI url = selectGateway();
    if (url == null) {
      onClosed();
      return;
    }
    gatewayUrl = url;
    setHandshakeUrl(url);
    environment.pool().connect(socketId, url, client.getToken());
  }

  private void openAlternative() {
    if (alternativeState != AlternativeState.QUEUED) {
      endHandshake();
      return;
    }
    alternativeState = AlternativeState.HANDSHAKING;
    alternativeUrl = selectGateway();
    if (alternativeUrl == null) {
      onOtherSocketClosed();
    } else {
      setHandshakeUrl(alternativeUrl);
      environment.pool().connect(~socketId, alternativeUrl, client.getToken());
    }
  }

  /** Prefers another gateway than the last one. Returns null if none may be used. */
  private @Nullable URI selectGateway() {
    List<URI> urls = environment.gatewayUrls().get();
    if (urls.isEmpty()) {
      return null;
    }
    if (gatewayUrl == null) {
      return urls.get((environment.firstClientIndex() + index) % urls.size());
    }
    List<URI> others = urls.stream().filter(url -> !url.equals(gatewayUrl)).toList();
    List<URI> responsive =
        others.stream()
            .filter(url -> !environment.handshakes().hasFullShare(url, others.size()))
            .toList();
    List<URI> candidates = !responsive.isEmpty() ? responsive : !others.isEmpty() ? others : urls;
    return candidates.get(environment.random().nextInt(candidates.size()));
  }
}
