package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A thread-safe client that hides failovers: it assigns call IDs, retries across gateways and
 * resumes subscriptions and watches.
 *
 * <pre>{@code
 * try (LeaseholdClient client = LeaseholdClient.builder(gatewayUrls, () -> token).build()) {
 *   JsonNode result = client.call("orc/1", "hit", Map.of("damage", 3)).result();
 * }
 * }</pre>
 */
public final class LeaseholdClient implements AutoCloseable {
  private static final String TYPE_ID_PREFIX = "leasehold-type/";
  private final Duration callTimeout;
  private final HttpClient httpClient;
  private final ScheduledThreadPoolExecutor executor;
  private final Session session;

  LeaseholdClient(Builder builder, LongSupplier monotonicMillis, LongSupplier wallMillis) {
    callTimeout = builder.callTimeout;
    httpClient = builder.httpClientBuilder.build();
    executor =
        new ScheduledThreadPoolExecutor(1, Threads.FACTORY, new ThreadPoolExecutor.DiscardPolicy());
    executor.setRemoveOnCancelPolicy(true);
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    session =
        new Session(
            new Connector.Settings(
                builder.gateways, builder.tokenSupplier, builder.pingInterval, monotonicMillis),
            new ServerClock(monotonicMillis, wallMillis),
            httpClient,
            executor,
            builder.signalErrorListener);
    executor.execute(session::connect);
  }

  /**
   * Returns a builder.
   *
   * @param gateways the workers' base URLs, such as {@code http://127.0.0.1:7400}. They are tried
   *     in order, so shuffle the list to spread many clients over them.
   * @param tokenSupplier called for every new connection, so it can replace an expired token
   */
  public static Builder builder(List<URI> gateways, Supplier<String> tokenSupplier) {
    return new Builder(gateways, tokenSupplier);
  }

  /**
   * Runs a method or query and waits for its result.
   *
   * @param arguments anything that Jackson can serialize; null means <code>{}</code>
   * @throws LeaseholdException on a final error or when the call timeout has passed
   */
  public CallResult call(String objectId, String method, @Nullable Object arguments) {
    return call(objectId, method, arguments, CallOptions.DEFAULTS);
  }

  /** Like {@link #call(String, String, Object)}, with options. */
  public CallResult call(
      String objectId, String method, @Nullable Object arguments, CallOptions options) {
    return awaitResult(submitCall(objectId, method, arguments, options));
  }

  /** Reads a page of one of a type's indexes. Needs a service or admin token. */
  public FindResult find(String type, String index, FindOptions options) {
    ObjectNode request = Json.MAPPER.valueToTree(options);
    return call(TYPE_ID_PREFIX + type, "find", request.put("index", index))
        .convertTo(FindResult.class);
  }

  /**
   * Starts a job that sends to every existing object of {@code type} exactly once. Needs a service
   * or admin token.
   *
   * @param ratePerSecond null for no limit
   * @return the job's object ID, which has the query {@code getProgress} and the method {@code
   *     cancel}
   */
  public String sendToType(
      String type,
      String method,
      @Nullable Object arguments,
      @Nullable Integer ratePerSecond,
      CallOptions options) {
    ObjectNode request =
        Json.MAPPER
            .createObjectNode()
            .put("method", method)
            .put("ratePerSecond", ratePerSecond)
            .putPOJO("args", arguments == null ? Map.of() : arguments);
    return call(TYPE_ID_PREFIX + type, "sendToType", request, options)
        .result()
        .path("job")
        .asText();
  }

  /** Starts a call. The future completes on a thread of its own, so its callbacks may block. */
  public CompletableFuture<CallResult> callAsync(
      String objectId, String method, @Nullable Object arguments) {
    return callAsync(objectId, method, arguments, CallOptions.DEFAULTS);
  }

  /** Like {@link #callAsync(String, String, Object)}, with options. */
  public CompletableFuture<CallResult> callAsync(
      String objectId, String method, @Nullable Object arguments, CallOptions options) {
    return submitCall(objectId, method, arguments, options)
        .whenCompleteAsync((result, error) -> {}, Threads.CALLBACKS);
  }

  /**
   * Subscribes to an object's events. Every event emitted after this returns is delivered or is
   * covered by a gap.
   *
   * @throws IllegalStateException if this client already has a subscription to {@code objectId}
   */
  public Subscription subscribe(String objectId, Consumer<Notification> listener) {
    return startSubscription(objectId, null, listener);
  }

  /** Like {@link #subscribe(String, Consumer)}, starting at event {@code afterEventId + 1}. */
  public Subscription subscribe(
      String objectId, long afterEventId, Consumer<Notification> listener) {
    return startSubscription(objectId, afterEventId, listener);
  }

  /**
   * Watches a view, and waits for its first value.
   *
   * @param arguments anything that Jackson can serialize; null means <code>{}</code>
   * @throws LeaseholdException on a final error or when the call timeout has passed
   */
  public Watch watch(
      String objectId, String view, @Nullable Object arguments, Consumer<ViewUpdate> listener) {
    return watch(objectId, view, arguments, null, listener);
  }

  /** Like the other overload, on behalf of {@code caller}. That needs a service or admin token. */
  public Watch watch(
      String objectId,
      String view,
      @Nullable Object arguments,
      @Nullable String caller,
      Consumer<ViewUpdate> listener) {
    Watch watch =
        new Watch(
            PendingCall.createRequest("watch", objectId, "view", view, arguments, caller),
            listener,
            closed -> executor.execute(() -> session.watches.removeWatch(closed)));
    runInSession(() -> session.watches.addWatch(watch, callTimeout));
    return awaitResult(watch.started);
  }

  /**
   * Runs a signal of the object at most once. There is no response, and it is lost in a failure.
   *
   * @param arguments anything that Jackson can serialize; null means <code>{}</code>
   */
  public void signal(String objectId, String name, @Nullable Object arguments) {
    signal(objectId, name, arguments, null);
  }

  /** Like the other overload, on behalf of {@code caller}. That needs a service or admin token. */
  public void signal(
      String objectId, String name, @Nullable Object arguments, @Nullable String caller) {
    JsonNode request =
        PendingCall.createRequest("signal", objectId, "signal", name, arguments, caller);
    runInSession(() -> session.signals.sendSignal(request));
  }

  /**
   * Answers {@code ctx.callService(service, ...)}, up to 32 requests at a time, and shares the
   * requests with other processes. It needs a service token.
   *
   * @param handlers by method
   */
  public QueueConsumer serveRequests(String service, Map<String, ServiceHandler> handlers) {
    return serveRequests(service, handlers, 32);
  }

  /**
   * Like {@link #serveRequests(String, Map)}, with up to {@code concurrency} requests at a time.
   */
  public QueueConsumer serveRequests(
      String service, Map<String, ServiceHandler> handlers, int concurrency) {
    return serveRequests(
        service, handlers, concurrency, error -> QueueConsumer.logError(service, error));
  }

  /**
   * Like {@link #serveRequests(String, Map, int)}, but does not log its errors.
   *
   * @param onError gets the errors after which the client tries again, each handler that passes its
   *     deadline, and each response that became a dead letter because no script awaited it
   */
  public QueueConsumer serveRequests(
      String service,
      Map<String, ServiceHandler> handlers,
      int concurrency,
      Consumer<Exception> onError) {
    Map<String, ServiceHandler> copy = Map.copyOf(handlers);
    return new QueueConsumer(
            this,
            "service",
            service,
            "default",
            concurrency,
            onError,
            List::of,
            (queue, claim) -> ClaimHandlers.answerRequest(queue, claim, copy))
        .start();
  }

  /**
   * Passes a topic's entries to {@code onBatch}, in order and at least once. The stored position of
   * {@code group} advances when it returns. It needs a service token. The group stops at a restore
   * or a gap.
   */
  public QueueConsumer consumeFeed(String topic, String group, Consumer<FeedBatch> onBatch) {
    return consumeFeed(topic, group, onBatch, FeedOptions.DEFAULTS);
  }

  /**
   * Like {@link #consumeFeed(String, String, Consumer)}, and reports each restore to {@code
   * restores}.
   */
  public QueueConsumer consumeFeed(
      String topic, String group, Consumer<FeedBatch> onBatch, RestoreHandler restores) {
    return consumeFeed(topic, group, onBatch, FeedOptions.DEFAULTS.withRestoreHandler(restores));
  }

  /** Like {@link #consumeFeed(String, String, Consumer)}, with handlers of restores and gaps. */
  public QueueConsumer consumeFeed(
      String topic, String group, Consumer<FeedBatch> onBatch, FeedOptions options) {
    RestoreHandler restores = options.restoreHandler();
    return new QueueConsumer(
            this,
            "feed",
            topic,
            group,
            1,
            error -> QueueConsumer.logError(topic, error),
            restores == null ? List::of : restores::loadRestores,
            (queue, claim) -> ClaimHandlers.deliverBatch(queue, claim, onBatch, options))
        .start();
  }

  synchronized boolean isClosed() {
    return executor.isShutdown();
  }

  /** Closes the connection, fails unfinished calls and ends all subscriptions and watches. */
  @Override
  public synchronized void close() {
    executor.execute(
        () -> {
          session.close();
          shutDownHttpClient();
        });
    executor.shutdown();
  }

  private void shutDownHttpClient() {
    try {
      HttpClient.class.getMethod("shutdownNow").invoke(httpClient);
    } catch (ReflectiveOperationException unsupported) {
      // Before Java 21, the HTTP client's daemon thread ends once the client is unreachable.
    }
  }

  private CompletableFuture<CallResult> submitCall(
      String objectId, String method, @Nullable Object arguments, CallOptions options) {
    try {
      PendingCall call = new PendingCall(objectId, method, arguments, options);
      Duration timeout = options.timeout() == null ? callTimeout : options.timeout();
      runInSession(() -> session.submitCall(call, timeout));
      return call.outcome;
    } catch (LeaseholdException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private Subscription startSubscription(
      String objectId, @Nullable Long afterEventId, Consumer<Notification> listener) {
    if (!PendingCall.canSendName(objectId)) {
      throw new LeaseholdException(
          ErrorCode.INVALID_REQUEST,
          "",
          "objectId is too long or has an unpaired surrogate",
          null,
          /* isRetrySafe= */ false,
          false);
    }
    Subscription subscription =
        new Subscription(
            objectId,
            afterEventId,
            listener,
            closed -> executor.execute(() -> session.removeSubscription(closed)));
    runInSession(() -> session.addSubscription(subscription, callTimeout));
    return awaitResult(subscription.started);
  }

  /** Synchronized with {@link #close}, so that no accepted task is discarded. */
  private synchronized void runInSession(Runnable task) {
    if (executor.isShutdown()) {
      throw new IllegalStateException("the client is closed");
    }
    executor.execute(task);
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        // The session thread's stack is of no use to the caller.
        throw (RuntimeException) cause.fillInStackTrace();
      }
      throw e;
    }
  }

  /** Optional settings of a client. */
  public static final class Builder {
    private final List<URI> gateways;
    private final Supplier<String> tokenSupplier;
    private final HttpClient.Builder httpClientBuilder = HttpClient.newBuilder();
    private Duration callTimeout = Duration.ofSeconds(30);
    private Duration pingInterval = Duration.ofMillis(150);
    private Consumer<LeaseholdException> signalErrorListener =
        error ->
            LoggerFactory.getLogger(LeaseholdClient.class)
                .warn("A signal was dropped: {}", error.getMessage());

    private Builder(List<URI> gateways, Supplier<String> tokenSupplier) {
      if (gateways.isEmpty()) {
        throw new IllegalArgumentException("gateways must not be empty");
      }
      this.gateways = gateways.stream().map(Builder::toWebSocketUri).toList();
      this.tokenSupplier = tokenSupplier;
    }

    /** Sets the total time for all attempts of a call. The default is 30 s. */
    public Builder callTimeout(Duration timeout) {
      callTimeout = timeout;
      return this;
    }

    /**
     * Sets the liveness interval: another gateway is tried once a response is due and four of them
     * pass in silence. The default is 150 ms.
     */
    public Builder pingInterval(Duration interval) {
      pingInterval = interval;
      return this;
    }

    /**
     * Sets what gets some of the signals' refusals, such as that of a misspelled name. By default
     * they are logged.
     */
    public Builder onSignalError(Consumer<LeaseholdException> listener) {
      signalErrorListener = listener;
      return this;
    }

    /** Sets the TLS context, for example one that trusts the cluster's own CA. */
    public Builder sslContext(SSLContext context) {
      httpClientBuilder.sslContext(context);
      return this;
    }

    /** Returns a client, which connects in the background. */
    public LeaseholdClient build() {
      return new LeaseholdClient(
          this, () -> System.nanoTime() / 1_000_000, System::currentTimeMillis);
    }

    private static URI toWebSocketUri(URI gateway) {
      String url = gateway.toString();
      if (gateway.getHost() == null || !url.matches("(http|ws)s?://[^?#]+")) {
        throw new IllegalArgumentException(
            "gateway (" + url + ") must be an HTTP or HTTPS base URL");
      }
      return URI.create(url.replaceFirst("^http", "ws").replaceFirst("/*$", "/v1/ws"));
    }
  }
}
