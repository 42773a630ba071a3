package dev.leasehold.client;

import static dev.leasehold.client.Backoff.computeBackoffMillis;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * Keeps calls, subscriptions and watches alive across the connections of a {@link Connector}.
 * Single-threaded.
 */
final class Session implements Connector.Listener {
  final WatchTable watches;
  final SignalSender signals;
  private final Consumer<LeaseholdException> signalErrorListener;
  private final Connector connector;
  private final ServerClock serverClock;
  private final UnresolvedCalls unresolvedCalls = new UnresolvedCalls();
  private final ScheduledExecutorService executor;

  /** In submission order, which is also the order of resending. */
  private final Set<PendingCall> calls = new LinkedHashSet<>();

  private final Map<String, Subscription> subscriptions = new LinkedHashMap<>();

  /** The subject of the token that was accepted last. */
  private String subject = "";

  Session(
      Connector.Settings settings,
      ServerClock serverClock,
      HttpClient httpClient,
      ScheduledExecutorService executor,
      Consumer<LeaseholdException> signalErrorListener) {
    connector = new Connector(settings, httpClient, executor, this);
    signals = new SignalSender(connector);
    this.signalErrorListener = signalErrorListener;
    this.serverClock = serverClock;
    this.executor = executor;
    watches = new WatchTable(connector, executor, this::reconnectIfNeeded);
  }

  void connect() {
    connector.startAttempt();
  }

  void submitCall(PendingCall call, Duration timeout) {
    call.possiblyExecuted = unresolvedCalls.contains(call);
    calls.add(call);
    Future<?> timer =
        schedule(
            MILLISECONDS.convert(timeout),
            () ->
                call.abandon(
                    call.lastErrorCode,
                    describeTimeout(
                        timeout,
                        Objects.requireNonNullElse(
                            call.lastErrorMessage, connector.getLastFailure()))));
    call.outcome.whenComplete(
        (result, error) -> {
          timer.cancel(false);
          calls.remove(call);
          unresolvedCalls.recordOutcome(
              call,
              error instanceof LeaseholdException failure
                  && failure.getCode() == ErrorCode.OUTCOME_UNKNOWN);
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
        MILLISECONDS.convert(timeout),
        () -> {
          if (!subscription.started.isDone()) {
            String message = describeTimeout(timeout, connector.getLastFailure());
            failSubscription(
                subscription, new LeaseholdException(ErrorCode.UNAVAILABLE, message, null));
          }
        });
    sendSubscription(subscription, 0);
  }

  void removeSubscription(Subscription subscription) {
    Connection connection = connector.getConnection();
    if (subscriptions.remove(subscription.objectId, subscription) && connection != null) {
      connection.sendRequest(
          Json.createRequest("unsubscribe").put("object", subscription.objectId), response -> {});
    }
  }

  void close() {
    connector.close();
    subscriptions.values().forEach(Subscription::close);
    watches.closeWatches();
    failAllRequests(ErrorCode.UNAVAILABLE, "the client was closed");
  }

  @Override
  public void onNotification(JsonNode message) {
    if (message.has("watch")) {
      watches.handleMessage(message.path("watch").asLong(), message);
      return;
    } else if (message.has("signal")) {
      if (!reconnectIfNeeded(message.path("error"))) {
        LeaseholdException error =
            LeaseholdException.fromProblem(message.path("error"), null, /* isSuppliedId= */ false);
        Threads.CALLBACKS.execute(() -> signalErrorListener.accept(error));
      }
      return;
    }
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
    } else if (message.has("after")) {
      subscription.advancePosition(message.path("after").asLong());
    } else if (message.has("gap")) {
      JsonNode gap = message.path("gap");
      subscription.enqueueNotification(
          new Notification.Gap(gap.path("from").asLong(), gap.path("to").asLong()));
    } else if (message.has("error")) {
      handleSubscriptionError(subscription, 0, message.path("error"));
    }
  }

  @Override
  public void onDisconnected() {
    for (PendingCall call : calls) {
      call.possiblyExecuted |= call.inFlight;
      call.inFlight = false;
    }
  }

  @Override
  public void onTokenRefused(ErrorCode code, String message) {
    failAllRequests(code, message);
  }

  @Override
  public void onConnected(JsonNode identity) {
    updateSubject(identity.path("subject").asText());
    serverClock.synchronize(identity.path("serverTime").asLong());
    subscriptions.values().forEach(subscription -> sendSubscription(subscription, 0));
    signals.sendWaitingSignals();
    watches.resendWatches();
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
    Connection connection = connector.getConnection();
    if (connection == null || call.inFlight || call.outcome.isDone()) {
      return;
    }
    if (!serverClock.isSynchronized()) {
      connector.replaceConnection("the local clock has stopped or was set");
    } else {
      connection.sendRequest(
          call.startAttempt(serverClock.getTimeMillis()),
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
        LeaseholdException.fromProblem(response.path("error"), call.getCallId(), call.isSuppliedId);
    String message = LeaseholdException.describeProblem(response.path("error"));
    call.lastErrorCode = error.getCode();
    call.lastErrorMessage = message;
    call.possiblyExecuted |= error.getCode() == ErrorCode.OUTCOME_UNKNOWN;
    if (reconnectIfNeeded(response.path("error"))) {
      return;
    }
    if (error.getCode().isRetryable()) {
      schedule(computeBackoffMillis(retryCount), () -> sendCall(call, retryCount + 1));
    } else if (error.getCode() == ErrorCode.CALL_ID_EXPIRED && call.tryDiscardCallId()) {
      // The next connection reads the server's time again.
      connector.replaceConnection(message);
    } else if (call.possiblyExecuted && !error.isFinalOutcome()) {
      call.abandon(error.getCode(), message);
    } else {
      call.outcome.completeExceptionally(error);
    }
  }

  private void sendSubscription(Subscription subscription, int retryCount) {
    Connection connection = connector.getConnection();
    if (connection != null) {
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
    LeaseholdException error =
        LeaseholdException.fromProblem(problem, null, /* isSuppliedId= */ false);
    if (reconnectIfNeeded(problem)) {
      return;
    }
    if (error.getCode().isRetryable()) {
      Connection current = Objects.requireNonNull(connector.getConnection());
      schedule(
          computeBackoffMillis(retryCount),
          () -> {
            if (current.equals(connector.getConnection())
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
    watches.failAllWatches(code, message);
    for (Subscription subscription : List.copyOf(subscriptions.values())) {
      failSubscription(subscription, new LeaseholdException(code, message, null));
    }
  }

  private Future<?> schedule(long delayMillis, Runnable task) {
    return executor.schedule(task, delayMillis, MILLISECONDS);
  }

  /** Returns whether the connection was given up, to get a new token or another gateway. */
  private boolean reconnectIfNeeded(JsonNode problem) {
    ErrorCode code = ErrorCode.parse(problem.path("code").asText());
    String description = LeaseholdException.describeProblem(problem);
    if (code == ErrorCode.UNAUTHENTICATED) {
      connector.replaceConnection(description);
      return true;
    }
    return code.isRetryable()
        && problem.path("reason").asText().equals("gateway_unavailable")
        && connector.leaveUnavailableGateway(description);
  }

  static String describeTimeout(Duration timeout, String lastError) {
    return "timed out after %d ms; last error: %s"
        .formatted(MILLISECONDS.convert(timeout), lastError);
  }
}
