package dev.leasehold.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retry rules that are hard to provoke on a real cluster, against a scripted server. */
class RetryTest {
  private static final long SERVER_TIME_MILLIS = 0x0123_0000_0000L;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final AtomicInteger authenticationCount = new AtomicInteger();
  private final List<String> callIds = new CopyOnWriteArrayList<>();
  private final Queue<ObjectNode> errors = new LinkedBlockingQueue<>();

  /** Tests change it while the server answers the client's authentication. */
  private final ObjectNode result =
      new ObjectNode(Json.MAPPER.getNodeFactory(), new ConcurrentHashMap<>())
          .put("serverTime", SERVER_TIME_MILLIS)
          .put("after", 0);

  private final BlockingQueue<String> queueMethods = new LinkedBlockingQueue<>();
  private final Map<String, JsonNode> lastArguments = new ConcurrentHashMap<>();
  private volatile long deadlineMillis = 100;
  private volatile boolean isCallerUnreachable;
  private final AtomicInteger claimOffset = new AtomicInteger();
  private volatile int feedRangeEnd;
  private volatile boolean changesSubject;
  private volatile long monotonicMillis;
  private volatile long sleptMillis;
  private volatile boolean dropsNextCall;
  private volatile boolean silencesNextCall;
  private final List<Channel> channels = new CopyOnWriteArrayList<>();
  private URI url;
  private LeaseholdClient client;

  @BeforeEach
  void connect() {
    Channel listener =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    connectionCount.incrementAndGet();
                    channels.add(channel);
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpObjectAggregator(1024),
                            new WebSocketServerProtocolHandler("/v1/ws"),
                            new ScriptedHandler());
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    url = URI.create("http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
    client =
        new LeaseholdClient(
            LeaseholdClient.builder(List.of(url), () -> "token")
                .pingInterval(Duration.ofSeconds(10)),
            () -> monotonicMillis,
            () -> monotonicMillis + sleptMillis);
  }

  @AfterEach
  void disconnect() {
    client.close();
    group.shutdownGracefully();
  }

  @Test
  void readsResultWithCollidingKeys() {
    IntStream.range(1024, 2048)
        .mapToObj(number -> Integer.toBinaryString(number).replace("0", "Ab").replace("1", "BA"))
        .forEach(key -> result.put(key, 1));
    assertThat(client.call("orc/1", "hit", null).result().size()).isGreaterThan(1024);
  }

  @Test
  void releasesRequestWhoseDeadlinePassedWhileItsClaimWasInFlight() throws Exception {
    AtomicInteger runCount = new AtomicInteger();
    client.serveRequests("payments", Map.of("verify", request -> runCount.incrementAndGet()));
    assertThat(queueMethods.poll(20, TimeUnit.SECONDS)).isEqualTo("release");
    assertThat(runCount).hasValue(0);
  }

  @Test
  void claimsWhileResponseAwaitsUnreachableCaller() throws Exception {
    deadlineMillis = 60_000;
    isCallerUnreachable = true;
    // An iterator can be serialized only once.
    client.serveRequests("payments", Map.of("verify", request -> List.of("é😀").iterator()), 1);
    for (int index = 0; index < 3; index++) {
      assertThat(queueMethods.poll(5, TimeUnit.SECONDS)).isEqualTo("respond");
    }
    assertThat(lastArguments)
        .hasEntrySatisfying(
            "respond", arguments -> assertThat(arguments.path("result")).hasToString("[\"é😀\"]"));
  }

  @Test
  void respondsIfHandlerThrowsAnError() throws Exception {
    deadlineMillis = 60_000;
    client.serveRequests(
        "payments",
        Map.of(
            "verify",
            request -> {
              throw new NoClassDefFoundError("Receipt");
            }));
    assertThat(queueMethods.poll(10, TimeUnit.SECONDS)).isEqualTo("respond");
  }

  @ParameterizedTest
  @CsvSource({
    "no, false, true, reason",
    "no, true, true, message",
    "no, false, false, reason",
    "no, true, false, message",
    "method_disabled, false, false, message"
  })
  void respondsWithNestedRefusalOnlyIfItIsFinal(
      String reason, boolean isRetrySafe, boolean isSuppliedId, String expectedMember)
      throws Exception {
    deadlineMillis = 60_000;
    client.serveRequests(
        "payments",
        Map.of(
            "verify",
            request -> {
              throw new RefusedException(
                  "no", "call-1", reason, NullNode.instance, isRetrySafe, isSuppliedId);
            }));
    assertThat(queueMethods.poll(10, TimeUnit.SECONDS)).isEqualTo("respond");
    assertThat(lastArguments)
        .hasEntrySatisfying(
            "respond",
            arguments -> assertThat(arguments.path("error").has(expectedMember)).isTrue());
  }

  @ParameterizedTest
  @CsvSource({
    "9007199254740994.00, 9007199254740994",
    "9.007199254740992E+16, 90071992547409920",
    "1.50, 1.5"
  })
  void sendsIntegralDecimalAsInteger(BigDecimal argument, String expectedJson) {
    client.call("orc/1", "hit", argument);
    assertThat(lastArguments.get("hit")).hasToString(expectedJson);
  }

  @Test
  void refusesIntegerThatDoubleCannotHold() {
    for (Object argument :
        List.of(
            76561197960287900L,
            Map.of("ids", new long[] {1, -76561197960287900L}),
            new BigDecimal("9007199254740993.00"))) {
      assertThatThrownBy(() -> client.call("orc/1", "hit", argument))
          .isInstanceOfSatisfying(
              LeaseholdException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST));
    }
    client.call("orc/1", "hit", List.of(76561197960287904L, "76561197960287900", 1e17, 0.1 + 0.2));
    assertThat(callIds).hasSize(1);
  }

  @Test
  void keepsReasonOfAnErrorThatIsNoRefusal() {
    errors.add(Json.MAPPER.createObjectNode().put("code", "forbidden").put("reason", "revoked"));
    assertThatThrownBy(() -> client.call("orc/1", "hit", null))
        .isInstanceOfSatisfying(
            LeaseholdException.class, error -> assertThat(error.getReason()).isEqualTo("revoked"));
  }

  @Test
  void readsKeyWithUnpairedSurrogate() {
    result.putRawValue("names", new RawValue("{\"\\uD83D\":1,\"\\\\uD83D\":2}"));
    JsonNode names = client.call("orc/1", "hit", null).result().path("names");
    assertThat(names.fieldNames())
        .toIterable()
        .containsExactly(String.valueOf((char) 0xD83D), "\\uD83D");
  }

  @Test
  void repeatsOneCallIdDatedByServer() {
    queueErrors(null, "overloaded", "outcome_unknown", "unavailable");
    client.call("orc/1", "hit", null);
    assertThat(callIds).hasSize(4).containsOnly(callIds.getFirst());
    assertThat(callIds.getFirst()).matches("012300..-....-7...-[89ab]...-.{12}");
  }

  @ParameterizedTest
  @CsvSource({"outcome_unknown, OUTCOME_UNKNOWN", "overloaded, CALL_ID_EXPIRED"})
  void reportsUnknownOutcomeOnlyIfAttemptMayHaveRun(String firstCode, ErrorCode expected) {
    queueErrors(null, firstCode, "call_id_expired", "call_id_expired");
    assertThatThrownBy(() -> client.call("orc/1", "hit", null))
        .isInstanceOfSatisfying(
            LeaseholdException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }

  @ParameterizedTest
  @CsvSource({"outcome_unknown, OUTCOME_UNKNOWN", "overloaded, SCRIPT_ERROR"})
  void failureBeforeTheHandlerIsSafeToRetryUnlessAnAttemptMayHaveRun(
      String firstCode, ErrorCode expected) {
    queueErrors(null, firstCode);
    errors.add(Json.MAPPER.createObjectNode().put("code", "script_error").put("retrySafe", true));
    assertThatThrownBy(() -> client.call("orc/1", "hit", null))
        .isInstanceOfSatisfying(
            LeaseholdException.class,
            error -> {
              assertThat(error.getCode()).isEqualTo(expected);
              assertThat(error.isRetrySafe()).isEqualTo(expected == ErrorCode.SCRIPT_ERROR);
            });
  }

  @ParameterizedTest
  @CsvSource({"script_error, true", "forbidden, false", "not_found, false"})
  void reportsUnknownOutcomeAfterUnansweredAttemptUntilCallHasFinalOne(
      String code, boolean isRetrySafe) {
    dropsNextCall = true;
    ObjectNode problem =
        Json.MAPPER.createObjectNode().put("code", code).put("retrySafe", isRetrySafe);
    errors.addAll(
        List.of(problem, problem, Json.MAPPER.createObjectNode().put("code", "refused"), problem));
    for (String expectedCode : List.of("outcome_unknown", "outcome_unknown", "refused", code)) {
      assertThatThrownBy(
              () -> client.call("orc/1", "hit", null, CallOptions.DEFAULTS.withCallId("order-1")))
          .isInstanceOfSatisfying(
              LeaseholdException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.parse(expectedCode)));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "refused, false, true",
    "refused, true, false",
    "not_found, true, false",
    "forbidden, false, false"
  })
  void reportsOnlySavedOutcomeAsFinalForSuppliedCallId(
      String code, boolean isRetrySafe, boolean isFinal) {
    ObjectNode problem =
        Json.MAPPER.createObjectNode().put("code", code).put("retrySafe", isRetrySafe);
    for (CallOptions options :
        List.of(CallOptions.DEFAULTS.withCallId("order-1"), CallOptions.DEFAULTS)) {
      errors.add(problem);
      assertThatThrownBy(() -> client.call("orc/1", "hit", null, options))
          .isInstanceOfSatisfying(
              LeaseholdException.class,
              error -> {
                assertThat(error.getCode()).isEqualTo(ErrorCode.parse(code));
                assertThat(error.isFinal()).isEqualTo(isFinal || options.callId() == null);
              });
    }
  }

  @ParameterizedTest
  @CsvSource({"order-1, OUTCOME_UNKNOWN", ", UNAVAILABLE"})
  void reportsUnknownOutcomeForSuppliedCallIdThatNoServerLookedUp(
      String callId, ErrorCode expected) {
    CallOptions options = new CallOptions(callId, null, Duration.ofMillis(1));
    try (LeaseholdClient unauthenticated =
        LeaseholdClient.builder(
                List.of(url),
                () -> {
                  throw new IllegalStateException("no token");
                })
            .build()) {
      assertThatThrownBy(() -> unauthenticated.call("orc/1", "hit", null, options))
          .isInstanceOfSatisfying(
              LeaseholdException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
    }
  }

  @Test
  void datesCallIdByServerAfterLocalClocksHaveStopped() {
    client.call("orc/1", "hit", null);
    sleptMillis = 1L << 32;
    result.put("serverTime", SERVER_TIME_MILLIS + sleptMillis);
    client.call("orc/1", "hit", null);

    // The wall clock stops too, so only the server's error reveals it.
    result.put("serverTime", SERVER_TIME_MILLIS + 2 * sleptMillis);
    queueErrors(null, "call_id_expired");
    client.call("orc/1", "hit", null);
    assertThat(callIds)
        .map(id -> id.substring(0, 4))
        .containsExactly("0123", "0124", "0124", "0125");
  }

  @Test
  void doesNotRepeatPossiblyExecutedCallUnderAnotherSubject() {
    changesSubject = true;
    queueErrors(null, "outcome_unknown", "unauthenticated");
    assertThatThrownBy(() -> client.call("orc/1", "hit", null))
        .isInstanceOfSatisfying(
            LeaseholdException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
    assertThat(callIds).hasSize(2);

    queueErrors(null, "unauthenticated");
    assertThat(client.call("orc/1", "hit", null).result().path("subject").asText())
        .isEqualTo("player/3");
  }

  @Test
  void rejectsNumbersThatWouldChangeTheirValue() {
    for (Object arguments :
        List.of(
            Map.of("damage", Double.NaN),
            new double[] {Double.POSITIVE_INFINITY},
            new float[] {Float.NaN},
            Json.MAPPER.createObjectNode().put("damage", Double.NaN))) {
      assertThatThrownBy(() -> client.call("orc/1", "hit", arguments))
          .hasMessageContaining("is not a finite number");
    }
    assertThat(callIds).isEmpty();
    CallResult fraction = new CallResult(Json.MAPPER.valueToTree(2.5), 1);
    assertThatThrownBy(() -> fraction.convertTo(Integer.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void convertsExactIntegerAboveSafeRangeToLong() throws IOException {
    long id = 175_928_847_299_117_056L;
    // The server writes such a number with an exponent.
    CallResult ids = new CallResult(Json.parseText("[1.7592884729911706E17, -1.0E18]"), 1);
    assertThat(ids.convertTo(long[].class)).containsExactly(id, -1_000_000_000_000_000_000L);
    assertThat(ids.convertTo(double[].class)).containsExactly((double) id, -1e18);
    CallResult tooLarge = new CallResult(Json.parseText("9.223372036854776E18"), 1);
    assertThatThrownBy(() -> tooLarge.convertTo(Long.class))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void readsResultWithLongKey() {
    client.call("orc/1", "hit", null);
    String key = "k".repeat(60_000);
    result.put(key, 7);
    assertThat(client.call("orc/1", "hit", null).result().path(key).asInt()).isEqualTo(7);
  }

  @Test
  void keepsDeliveringAfterListenerThrowsError() throws Exception {
    BlockingQueue<Notification> received = new LinkedBlockingQueue<>();
    Subscription subscription =
        client.subscribe(
            "orc/1",
            notification -> {
              received.add(notification);
              throw new AssertionError("defect in the listener");
            });
    for (int eventId = 1; eventId <= 2; eventId++) {
      subscription.enqueueNotification(createEvent(eventId));
      assertThat(received.poll(30, TimeUnit.SECONDS)).isEqualTo(createEvent(eventId));
    }
  }

  @Test
  void stopsSwitchingWhenAllGatewaysAreUnavailable() {
    queueErrors("gateway_unavailable", "unavailable", "unavailable", "unavailable");
    client.call("orc/1", "hit", null);
    queueErrors("gateway_unavailable", "unavailable", "unavailable");
    client.subscribe("orc/1", _ -> {});
    assertThat(authenticationCount).hasValue(2);

    monotonicMillis = 2000;
    queueErrors("gateway_unavailable", "unavailable", "unavailable");
    client.call("orc/1", "hit", null);
    assertThat(authenticationCount).hasValue(3);
  }

  @Test
  void resendsCallThroughNewConnectionWhenGatewayIsSilent() {
    try (LeaseholdClient defaultClient =
        LeaseholdClient.builder(List.of(url), () -> "token").build()) {
      silencesNextCall = true;
      defaultClient.call("orc/1", "hit", null);
    }
    assertThat(callIds).hasSizeGreaterThan(1).containsOnly(callIds.getFirst());
  }

  @Test
  void leavesSilentGatewayWhileSendingCalls() throws Exception {
    try (LeaseholdClient defaultClient =
        LeaseholdClient.builder(List.of(url), () -> "token").build()) {
      silencesNextCall = true;
      CompletableFuture<CallResult> first = defaultClient.callAsync("orc/1", "hit", null);
      // These bytes arrive faster than the slowest upload for which the client allows.
      while (!first.isDone()) {
        var _ = defaultClient.callAsync("orc/1", "hit", "x".repeat(4000));
        Thread.sleep(20);
      }
      assertThat(first).isCompleted();
    }
  }

  @Test
  void usesTokenThatArrivesAfterItsConnectionHasClosed() throws Exception {
    BlockingQueue<CompletableFuture<String>> tokens = new LinkedBlockingQueue<>();
    try (LeaseholdClient slowClient =
        LeaseholdClient.builder(
                List.of(url),
                () -> {
                  CompletableFuture<String> token = new CompletableFuture<>();
                  tokens.add(token);
                  return token.orTimeout(1, TimeUnit.MINUTES).join();
                })
            .pingInterval(Duration.ofSeconds(10))
            .build()) {
      CompletableFuture<String> firstToken = tokens.take();
      group.submit(() -> channels.forEach(Channel::close)).sync();
      assertThat(tokens.poll(20, TimeUnit.SECONDS)).as("the next connection's request").isNotNull();
      firstToken.complete("token");
      assertThat(slowClient.callAsync("orc/1", "hit", null)).succeedsWithin(20, TimeUnit.SECONDS);
    }
  }

  @Test
  void refusesSubscriptionToIdThatCannotBeSent() {
    assertThatThrownBy(() -> client.subscribe("room/" + (char) 0xD83D, _ -> {}))
        .hasMessageContaining("unpaired surrogate");
  }

  @Test
  void acceptsUnlimitedTimeout() {
    // A new connection would also send a call whose submission had thrown.
    client.call("orc/1", "hit", null);
    CallOptions options = CallOptions.DEFAULTS.withTimeout(ChronoUnit.FOREVER.getDuration());
    assertThat(client.callAsync("orc/1", "hit", null, options))
        .succeedsWithin(10, TimeUnit.SECONDS);
  }

  @Test
  void completesCallsWhileCallbacksUseEveryProcessor() throws Exception {
    int callbackCount = Runtime.getRuntime().availableProcessors();
    CountDownLatch startLatch = new CountDownLatch(callbackCount);
    AtomicBoolean isRunning = new AtomicBoolean(true);
    try {
      for (int index = 0; index < callbackCount; index++) {
        Threads.CALLBACKS.execute(
            () -> {
              startLatch.countDown();
              while (isRunning.get()) {
                Thread.onSpinWait();
              }
            });
      }
      startLatch.await();
      assertThat(client.callAsync("orc/1", "hit", null)).succeedsWithin(20, TimeUnit.SECONDS);
    } finally {
      isRunning.set(false);
    }
  }

  @Test
  void replacesSlowListenersBacklogWithGap() throws Exception {
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    BlockingQueue<Notification> received = new LinkedBlockingQueue<>();
    Subscription subscription =
        client.subscribe(
            "orc/1",
            notification -> {
              received.add(notification);
              unblocked.join();
            });
    subscription.enqueueNotification(createEvent(1));
    assertThat(received.take()).isEqualTo(createEvent(1));
    LongStream.rangeClosed(2, 10_002)
        .mapToObj(RetryTest::createEvent)
        .forEach(subscription::enqueueNotification);
    unblocked.complete(null);
    assertThat(List.of(received.take(), received.take()))
        .containsExactly(new Notification.Gap(2, 10_001), createEvent(10_002));
  }

  @ParameterizedTest
  @CsvSource({"0", "5"})
  void acknowledgesRestoreOrGapOnlyWithItsHandler(int rangeEnd) throws Exception {
    feedRangeEnd = rangeEnd;
    QueueConsumer stopped = client.consumeFeed("news", "all", batch -> {});
    // The consumer has one slot, so the second claim follows the end of the first.
    assertThat(List.of(queueMethods.take(), queueMethods.take())).containsOnly("claim");
    stopped.close();
    queueMethods.clear();
    FeedOptions options =
        rangeEnd == 0
            ? FeedOptions.DEFAULTS.withRestoreHandler(RestoreHandler.IGNORE)
            : FeedOptions.DEFAULTS.withGapHandler(gap -> {});
    client.consumeFeed("news", "all", batch -> {}, options);
    assertThat(List.of(queueMethods.take(), queueMethods.take()))
        .containsExactly("claim", "acknowledge");
  }

  private static Notification createEvent(long eventId) {
    return new Notification.Event(eventId, "hit", NullNode.instance);
  }

  private void queueErrors(String reason, String... codes) {
    for (String code : codes) {
      errors.add(Json.MAPPER.createObjectNode().put("code", code).put("reason", reason));
    }
  }

  /** Delays the response to a claim until after the deadline of its request. */
  private void answerQueueRequest(
      ChannelHandlerContext context, String method, ObjectNode response) {
    switch (method) {
      case "claim" ->
          response
              .putObject("result")
              .put("timeMs", 0)
              .putArray("ranges")
              .addObject()
              .put("from", isCallerUnreachable ? claimOffset.incrementAndGet() : 0)
              .put("to", claimOffset.get() + 1);
      case "read" ->
          response
              .putArray("result")
              .add("{\"method\":\"verify\",\"deadlineMs\":" + deadlineMillis + "}");
      case "renew" -> {}
      default -> queueMethods.add(method);
    }
    if (isCallerUnreachable && method.equals("respond")) {
      return;
    }
    context
        .executor()
        .schedule(
            () -> context.writeAndFlush(new TextWebSocketFrame(response.toString())),
            method.equals("claim") ? 150 : 0,
            TimeUnit.MILLISECONDS);
  }

  /** Offers a range without entries, which is a restore or a gap. */
  private void answerFeedRequest(String method, ObjectNode response) {
    response.putNull("result");
    if (method.equals("claim")) {
      response.putObject("result").putArray("ranges").addObject().put("to", feedRangeEnd);
    }
    if (method.equals("claim") || method.equals("acknowledge")) {
      queueMethods.add(method);
    }
  }

  private final class ScriptedHandler extends SimpleChannelInboundHandler<TextWebSocketFrame> {
    private boolean isSilent;

    @Override
    protected void channelRead0(ChannelHandlerContext context, TextWebSocketFrame frame)
        throws IOException {
      JsonNode request = Json.MAPPER.readTree(frame.text());
      ObjectNode response = Json.MAPPER.createObjectNode().set("id", request.get("id"));
      callIds.addAll(request.findValuesAsText("callId"));
      if (request.has("token")) {
        authenticationCount.incrementAndGet();
      } else if (silencesNextCall && request.has("callId")) {
        silencesNextCall = false;
        isSilent = true;
      } else if (dropsNextCall && request.has("callId")) {
        dropsNextCall = false;
        context.close();
        return;
      }
      if (isSilent) {
        return;
      }
      lastArguments.put(request.path("method").asText(), request.path("args"));
      if (request.path("object").asText().startsWith("leasehold-service/")) {
        answerQueueRequest(context, request.path("method").asText(), response);
        return;
      }
      if (request.path("object").asText().startsWith("leasehold-feed/")) {
        answerFeedRequest(request.path("method").asText(), response);
      } else if (request.has("object") && !errors.isEmpty()) {
        response.set("error", errors.remove());
      } else {
        response.set(
            "result",
            result
                .deepCopy()
                .put("subject", "player/" + (changesSubject ? connectionCount.get() : 1)));
      }
      context.writeAndFlush(new TextWebSocketFrame(response.toString()));
    }
  }
}
