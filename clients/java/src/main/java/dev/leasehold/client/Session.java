package dev.leasehold.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps calls and subscriptions alive across connections. It uses one gateway at a time, and moves
 * to the next when that one fails, is silent or answers {@code unavailable}. Single-threaded.
 */
final class Session implements Connection.Listener {
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 2000;
  private static final long STABLE_CONNECTION_MILLIS = 5000;

  record Settings(List<URI> gateways, Supplier<String> tokenSupplier, Duration pingInterval) {}

  private final Settings settings;
  private final HttpClient httpClient;
  private final ScheduledExecutorService executor;

  /** In submission order, which is also the order of resending. */
  private final Set<PendingCall> calls = new LinkedHashSet<>();

  private final Map<String, Subscription> subscriptions = new LinkedHashMap<>();

  private @Nullable Connection connection;
  private boolean authenticated;
  private boolean closed;
  private int gatewayIndex;
  private int tokenRefusalCount;

  /** The subject of the token that was accepted last. */
  private String subject = "";

  /** Connections abandoned since the last stable one. */
  private int failureCount;

  private long authenticatedAtMillis;

  private String lastFailure = "no response";

  /** The server's wall clock minus the local monotonic clock. */
  private long serverClockOffsetMillis;

  Session(Settings settings, HttpClient httpClient, ScheduledExecutorService executor) {
    this.settings = settings;
    this.httpClient = httpClient;
    this.executor = executor;
  }

  void connect() {
    if (!closed) {
      URI uri = settings.gateways().get(gatewayIndex);
      connection = new Connection(httpClient, uri, settings.pingInterval(), executor, this);
    }
  }

  void submitCall(PendingCall call, Duration timeout) {
    calls.add(call);
    Future<?> timer =
        schedule(
            timeout.toMillis(),
            () ->
                call.abandon(
                    call.lastErrorCode,
                    describeTimeout(
                        timeout, Objects.requireNonNullElse(call.lastErrorMessage, lastFailure))));
    call.outcome.whenComplete(
        (_, _) -> {
          timer.cancel(false);
          calls.remove(call);
        });
    sendCall(call, 0);
  }

  void addSubscription(Subscription subscription, Duration timeout) {
    if (subscriptions.putIfAbsent(subscription.objectId, subscription) != null) {
      subscription.started.completeExceptionally(
          new IllegalStateException("already subscribed to " + subscription.objectId));
      return;
    }
    schedule(
        timeout.toMillis(),
        () -> {
          if (!subscription.started.isDone()) {
            String message = describeTimeout(timeout, lastFailure);
            failSubscription(
                subscription, new LeaseholdException(ErrorCode.UNAVAILABLE, message, null));
          }
        });
    sendSubscription(subscription, 0);
  }

  void removeSubscription(Subscription subscription) {
    if (subscriptions.remove(subscription.objectId, subscription)
        && connection != null
        && authenticated) {
      connection.sendRequest(
          Json.createRequest("unsubscribe").put("object", subscription.objectId), _ -> {});
    }
  }

  void close() {
    closed = true;
    if (connection != null) {
      connection.close();
      connection = null;
    }
    subscriptions.values().forEach(Subscription::close);
    failAllRequests(ErrorCode.UNAVAILABLE, "the client was closed");
  }

  @Override
  public void onOpen(Connection opened) {
    // The supplier may block, for example on a login server.
    CompletableFuture.supplyAsync(settings.tokenSupplier(), Thread::startVirtualThread)
        .whenCompleteAsync(
            (token, error) -> {
              if (!opened.equals(connection)) {
                return;
              }
              if (error != null) {
                onFailure("token supplier threw " + error.getCause());
              } else {
                opened.sendRequest(
                    Json.createRequest("authenticate").put("token", token),
                    this::handleAuthentication);
              }
            },
            executor);
  }

  @Override
  public void onNotification(JsonNode message) {
    Subscription subscription = subscriptions.get(message.path("object").asText());
    if (subscription == null) {
      return;
    }
    if (message.has("event")) {
      subscription.enqueueNotification(
          new Notification.Event(
              message.path("eventId").asLong(),
              message.path("event").asText(),
              message.path("data")));
    } else if (message.has("gap")) {
      JsonNode gap = message.path("gap");
      subscription.enqueueNotification(
          new Notification.Gap(gap.path("from").asLong(), gap.path("to").asLong()));
    } else if (message.has("error")) {
      handleSubscriptionError(subscription, 0, message.path("error"));
    }
  }

  @Override
  public void onFailure(String description) {
    failureCount = countRecentFailures() + 1;
    Objects.requireNonNull(connection).close();
    connection = null;
    authenticated = false;
    lastFailure = description;
    for (PendingCall call : calls) {
      call.possiblyExecuted |= call.inFlight;
      call.inFlight = false;
    }
    int gatewayCount = settings.gateways().size();
    gatewayIndex = (gatewayIndex + 1) % gatewayCount;

    // Every gateway is tried once before the first delay.
    schedule(
        failureCount < gatewayCount ? 0 : computeBackoffMillis(failureCount - gatewayCount),
        this::connect);
  }

  private void handleAuthentication(JsonNode response) {
    if (response.has("error")) {
      String message = LeaseholdException.describeProblem(response.path("error"));
      ErrorCode code = ErrorCode.parse(response.at("/error/code").asText());
      onFailure(message);
      // One refusal is not final: that gateway may not have received a new key yet.
      if (!code.isRetryable() && ++tokenRefusalCount > 1) {
        failAllRequests(code, message);
      }
      return;
    }
    updateSubject(response.at("/result/subject").asText());
    authenticated = true;
    authenticatedAtMillis = getMonotonicMillis();
    tokenRefusalCount = 0;
    serverClockOffsetMillis = response.at("/result/serverTime").asLong() - getMonotonicMillis();
    subscriptions.values().forEach(subscription -> sendSubscription(subscription, 0));
    calls.forEach(call -> sendCall(call, 0));
  }

  /**
   * A call ID is scoped to its caller, so a retry under another subject would run a second time.
   */
  private void updateSubject(String newSubject) {
    if (!newSubject.equals(subject)) {
      String message = "the token's subject changed from %s to %s".formatted(subject, newSubject);
      for (PendingCall call : List.copyOf(calls)) {
        if (call.possiblyExecuted) {
          call.abandon(ErrorCode.OUTCOME_UNKNOWN, message);
        }
      }
      subject = newSubject;
    }
  }

  private void sendCall(PendingCall call, int retryCount) {
    if (connection != null && authenticated && !call.inFlight && !call.outcome.isDone()) {
      connection.sendRequest(
          call.startAttempt(serverClockOffsetMillis + getMonotonicMillis()),
          response -> handleCallResponse(call, retryCount, response));
    }
  }

  private void handleCallResponse(PendingCall call, int retryCount, JsonNode response) {
    call.inFlight = false;
    if (!response.has("error")) {

      call.outcome.complete(
          new CallResult(response.path("result"), response.path("version").asLong()));
      return;
    }
    LeaseholdException error =
        LeaseholdException.fromProblem(response.path("error"), call.getCallId());
    String message = LeaseholdException.describeProblem(response.path("error"));
    call.lastErrorCode = error.getCode();
    call.lastErrorMessage = message;
    call.possiblyExecuted |= error.getCode() == ErrorCode.OUTCOME_UNKNOWN;
    if (requiresNewConnection(response.path("error"))) {
      onFailure(message);
    } else if (error.getCode().isRetryable()) {
      schedule(computeBackoffMillis(retryCount), () -> sendCall(call, retryCount + 1));

    } else if (error.getCode() == ErrorCode.CALL_ID_EXPIRED) {
      call.abandon(error.getCode(), message);
    } else {
      call.outcome.completeExceptionally(error);
    }
  }

  private void sendSubscription(Subscription subscription, int retryCount) {
    if (connection != null && authenticated) {
      connection.sendRequest(
          subscription.createRequest(),
          response -> {
            if (response.has("error")) {
              handleSubscriptionError(subscription, retryCount, response.path("error"));
            } else {

              subscription.confirmStart(response.at("/result/after").asLong());
            }
          });
    }
  }

  private void handleSubscriptionError(
      Subscription subscription, int retryCount, JsonNode problem) {
    LeaseholdException error = LeaseholdException.fromProblem(problem, null);
    if (requiresNewConnection(problem)) {
      onFailure(LeaseholdException.describeProblem(problem));
    } else if (error.getCode().isRetryable()) {
      Connection current = Objects.requireNonNull(connection);
      schedule(
          computeBackoffMillis(retryCount),
          () -> {
            if (current.equals(connection)
                && subscription.equals(subscriptions.get(subscription.objectId))) {
              sendSubscription(subscription, retryCount + 1);
            }
          });
    } else {
      failSubscription(subscription, error);
    }
  }

  private void failSubscription(Subscription subscription, LeaseholdException error) {
    removeSubscription(subscription);
    subscription.reportFailure(error);
  }

  private void failAllRequests(ErrorCode code, String message) {
    List.copyOf(calls).forEach(call -> call.abandon(code, message));
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      failSubscription(subscription, new LeaseholdException(code, message, null));
    }
  }

  private Future<?> schedule(long delayMillis, Runnable task) {
    return executor.schedule(task, delayMillis, MILLISECONDS);
  }

  /**
   * A new connection brings a new token and another gateway. If every gateway has just reported
   * itself unavailable, the fault is in a shard, and staying keeps the other shards' calls running.
   */
  private boolean requiresNewConnection(JsonNode problem) {
    ErrorCode code = ErrorCode.parse(problem.path("code").asText());
    return code == ErrorCode.UNAUTHENTICATED
        || (code.isRetryable()
            && problem.path("reason").asText().equals("gateway_unavailable")
            && countRecentFailures() < settings.gateways().size() - 1);
  }

  private int countRecentFailures() {
    return authenticated && getMonotonicMillis() - authenticatedAtMillis > STABLE_CONNECTION_MILLIS
        ? 0
        : failureCount;
  }

  private static String describeTimeout(Duration timeout, String lastError) {
    return "timed out after %d ms; last error: %s".formatted(timeout.toMillis(), lastError);
  }

  private static long computeBackoffMillis(int retryCount) {
    long limit = Math.min(MAX_BACKOFF_MILLIS, MIN_BACKOFF_MILLIS << Math.min(retryCount, 10));
    return ThreadLocalRandom.current().nextLong(limit / 2, limit + 1);
  }

  private static long getMonotonicMillis() {
    return System.nanoTime() / 1_000_000;
  }
}
