package dev.leasehold.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one authenticated connection. A silent gateway may only be slow, so its connection stays
 * open during the search for another, and whichever answers first is used. Attempts overlap for the
 * same reason: aborting a slow handshake would waste the work of a gateway that is already busy.
 * All methods and callbacks run on the session's thread.
 */
final class Connector implements Connection.Listener {
  private static final int SUSPECT_AFTER_INTERVALS = 4;
  private static final int MAX_SUSPICION_DOUBLINGS = 4;
  private static final int MAX_CONCURRENT_ATTEMPTS = 3;
  private static final long STABLE_CONNECTION_MILLIS = 5000;
  private static final long UNAVAILABILITY_MEMORY_MILLIS = 10_000;

  record Settings(
      List<URI> gateways,
      Supplier<String> tokenSupplier,
      Duration pingInterval,
      LongSupplier monotonicMillis) {}

  interface Listener {
    /** {@code identity} is the result of the {@code authenticate} request. */
    void onConnected(JsonNode identity);

    /** The requests on the previous connection get no response. */
    void onDisconnected();

    void onNotification(JsonNode message);

    void onTokenRefused(ErrorCode code, String message);
  }

  private final Settings settings;
  private final HttpClient httpClient;
  private final ScheduledExecutorService executor;
  private final Listener listener;

  /** Lets every connection of this client continue the same session. */
  private final String sessionKey = UUID.randomUUID().toString();

  /** Not authenticated yet; oldest first. */
  private final Queue<Connection> attempts = new ArrayDeque<>();

  /** Gets the next token, also one that was requested for a connection that has timed out since. */
  private @Nullable Connection tokenRecipient;

  private @Nullable Connection current;
  private boolean searching = true;
  private Future<?> attemptTimer = CompletableFuture.completedFuture(null);
  private int nextGatewayIndex;

  /** The first connection may also wait for DNS and for classes to load. */
  private int slowAttemptCount = 2;

  /** Connections and attempts that failed since the last stable connection. */
  private int failureCount;

  private int tokenRefusalCount;
  private long connectedAtMillis;
  private String lastFailure = "no response";

  /** Each recent suspicion doubles the silence that causes the next. */
  private int suspicionCount;

  private long suspectedAtMillis;

  /** Connections left during the current series of {@code gateway_unavailable} errors. */
  private int switchCount;

  private long nextSwitchAtMillis;
  private long unavailableAtMillis;

  Connector(
      Settings settings,
      HttpClient httpClient,
      ScheduledExecutorService executor,
      Listener listener) {
    this.settings = settings;
    this.httpClient = httpClient;
    this.executor = executor;
    this.listener = listener;
  }

  /** Returns the authenticated connection, if there is one. */
  @Nullable Connection getConnection() {
    return current;
  }

  String getLastFailure() {
    return lastFailure;
  }

  void startAttempt() {
    nextGatewayIndex %= settings.gateways().size();
    URI uri = settings.gateways().get(nextGatewayIndex++);
    attempts.add(new Connection(httpClient, uri, settings.pingInterval(), executor, this));
    if (attempts.size() > MAX_CONCURRENT_ATTEMPTS) {
      attempts.remove().close();
    }
    setAttemptTimer(
        Backoff.computeSpacingMillis(slowAttemptCount),
        () -> {
          slowAttemptCount++;
          startAttempt();
        });
  }

  void replaceConnection(String description) {
    if (current != null) {
      onFailure(current, description);
    }
  }

  /**
   * Leaves a gateway that has reported itself unavailable, and returns whether it did. Even one URL
   * may lead to another gateway. If that fails too, the fault is probably in a shard, so each
   * further switch waits longer, and the other shards' calls keep running.
   */
  boolean leaveUnavailableGateway(String description) {
    long nowMillis = getMonotonicMillis();
    if (nowMillis - unavailableAtMillis > UNAVAILABILITY_MEMORY_MILLIS) {
      switchCount = 0;
    }
    unavailableAtMillis = nowMillis;
    if (switchCount > 0 && nowMillis < nextSwitchAtMillis) {
      return false;
    }
    nextSwitchAtMillis = nowMillis + Backoff.computeSpacingMillis(switchCount++);
    replaceConnection(description);
    return true;
  }

  void close() {
    stopSearch();
    if (current != null) {
      current.close();
      current = null;
    }
  }

  @Override
  public void onOpen(Connection attempt) {
    cancelAttemptsExcept(attempt);
    tokenRecipient = attempt;
    // The supplier may block, for example on a login server.
    CompletableFuture.supplyAsync(settings.tokenSupplier(), Threads.CALLBACKS)
        .whenCompleteAsync(
            (token, error) -> {
              Connection recipient = tokenRecipient;
              if (error != null && attempt.equals(recipient)) {
                onFailure(attempt, "token supplier threw " + error.getCause());
              } else if (error == null && recipient != null && attempts.contains(recipient)) {
                tokenRecipient = null;
                recipient.sendRequest(
                    Json.createRequest("authenticate")
                        .put("token", token)
                        .put("session", sessionKey)
                        .put("acceptsBatches", true),
                    response -> handleAuthentication(recipient, response));
              }
            },
            executor);
  }

  @Override
  public void onInput(Connection connection) {
    if (!connection.equals(current)) {
      return;
    }
    if (searching) {
      stopSearch();
    }
    if (getMonotonicMillis() - suspectedAtMillis > STABLE_CONNECTION_MILLIS) {
      suspicionCount = 0;
    }
  }

  @Override
  public void onSilence(Connection connection, long intervalCount) {
    // Closing a connection wastes its work, so it takes a longer silence than starting a search.
    long factor = !connection.equals(current) ? 2 : searching ? 4 : 1;
    if (intervalCount < (factor * SUSPECT_AFTER_INTERVALS) << suspicionCount) {
      return;
    }
    suspicionCount = Math.min(suspicionCount + 1, MAX_SUSPICION_DOUBLINGS);
    suspectedAtMillis = getMonotonicMillis();
    if (searching) {
      onFailure(connection, "no response");
    } else {
      startSearch(connection);
    }
  }

  @Override
  public void onNotification(JsonNode message) {
    listener.onNotification(message);
  }

  @Override
  public void onFailure(Connection connection, String description) {
    lastFailure = connection.uri + ": " + description;
    connection.close();
    if (connection.equals(current)) {
      current = null;
      startSearch(connection);
      listener.onDisconnected();
    } else if (attempts.remove(connection)) {
      retryAfterFailure();
    }
  }

  private void handleAuthentication(Connection attempt, JsonNode response) {
    if (response.has("error")) {
      String message = LeaseholdException.describeProblem(response.path("error"));
      ErrorCode code = ErrorCode.parse(response.at("/error/code").asText());
      onFailure(attempt, message);
      // One refusal is not final: that gateway may not have received a new key yet.
      if (!code.isRetryable() && current == null && ++tokenRefusalCount > 1) {
        listener.onTokenRefused(code, message);
      }
      return;
    }
    replaceConnection("no response");
    current = attempt;
    stopSearch();
    connectedAtMillis = getMonotonicMillis();
    tokenRefusalCount = 0;
    listener.onConnected(response.path("result"));
  }

  private void startSearch(Connection previous) {
    if (searching) {
      return;
    }
    searching = true;
    nextGatewayIndex = settings.gateways().lastIndexOf(previous.uri) + 1;
    slowAttemptCount = 0;
    if (getMonotonicMillis() - connectedAtMillis > STABLE_CONNECTION_MILLIS) {
      failureCount = 0;
    }
    retryAfterFailure();
  }

  private void retryAfterFailure() {
    // Every gateway is tried once before the first delay.
    int retryCount = ++failureCount - settings.gateways().size();
    setAttemptTimer(
        retryCount < 0 ? 0 : Backoff.computeBackoffMillis(retryCount), this::startAttempt);
  }

  private void setAttemptTimer(long delayMillis, Runnable task) {
    attemptTimer.cancel(false);
    attemptTimer = executor.schedule(task, delayMillis, MILLISECONDS);
  }

  private void stopSearch() {
    searching = false;
    cancelAttemptsExcept(current);
    attempts.clear();
  }

  private void cancelAttemptsExcept(@Nullable Connection kept) {
    attemptTimer.cancel(false);
    for (Connection attempt : List.copyOf(attempts)) {
      if (!attempt.equals(kept)) {
        attempt.close();
        attempts.remove(attempt);
      }
    }
  }

  private long getMonotonicMillis() {
    return settings.monotonicMillis().getAsLong();
  }
}
