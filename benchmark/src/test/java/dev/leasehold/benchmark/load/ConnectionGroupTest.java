package dev.leasehold.benchmark.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the clients' rules against a fake pool, with a manual clock. */
class ConnectionGroupTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final URI FIRST_URL = URI.create("http://first.invalid");
  private static final URI SECOND_URL = URI.create("http://second.invalid");

  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final FakePool pool = new FakePool();
  private final Violations violations = new Violations();
  private final CommandStatistics statistics = new CommandStatistics();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private List<URI> gatewayUrls = List.of(FIRST_URL, SECOND_URL);
  private ConnectionGroup group;
  private int notExecutedCount;
  private int socketId;
  private SimulatedClient.Mode mode = SimulatedClient.Mode.RESENDING;

  @BeforeEach
  void createGroup() throws Exception {
    clock.freezeTime();
    group =
        new ConnectionGroup(
            clock.eventLoop(),
            /* firstClientIndex= */ 0,
            this::getTimeNanos,
            (_, _) -> pool,
            () -> gatewayUrls,
            new SplittableRandom(1),
            violations);
    group.setLoad(0, 1, statistics);
  }

  @Test
  void limitsConcurrentHandshakesAlsoWhenTheyFail() {
    group.connectClients(Collections.nCopies(5000, new FakeClient()));
    advanceTime(100);
    assertThat(pool.connectedUrls).hasSize(HandshakeQueue.MAX_RUNNING_COUNT);

    IntStream.range(0, HandshakeQueue.MAX_RUNNING_COUNT).forEach(group::onClosed);
    advanceTime(5000);
    assertThat(pool.connectedUrls).hasSize(2 * HandshakeQueue.MAX_RUNNING_COUNT);
  }

  @Test
  void gatewayThatCompletesNoHandshakeDoesNotBlockThoseOfOtherGateways() {
    int clientCount = 3000;
    gatewayUrls = List.of(FIRST_URL);
    group.connectClients(Collections.nCopies(clientCount, new FakeClient()));
    assertThat(completeHandshakes(FIRST_URL)).isEqualTo(clientCount);

    gatewayUrls = List.of(FIRST_URL, SECOND_URL, URI.create("http://stalled.invalid"));
    IntStream.range(0, clientCount).forEach(group::onClosed);

    assertThat(completeHandshakes(SECOND_URL))
        .isGreaterThanOrEqualTo(clientCount - HandshakeQueue.MAX_RUNNING_COUNT);
  }

  /** Completes the handshakes with {@code url} for 1 s, and returns their number. */
  private int completeHandshakes(URI url) {
    int completedCount = 0;
    for (int millis = 0, index = 0; millis < 1000; millis += 10) {
      advanceTime(10);
      for (; index < pool.connectedUrls.size(); index++) {
        if (pool.connectedUrls.get(index).equals(url)) {
          connectSocket(pool.connectedSocketIds.get(index));
          completedCount++;
        }
      }
    }
    pool.connectedUrls.clear();
    pool.connectedSocketIds.clear();
    return completedCount;
  }

  @Test
  void leavesSilentGatewayAfter600MillisAndCountsThatInTheRecovery() {
    sendCommand();
    statistics.getRecoveryMeter().markSignal("a worker", getTimeNanos());
    advanceTime(500);
    statistics.getRecoveryMeter().markAvailable("writes", getTimeNanos());
    assertThat(pool.connectedUrls).containsExactly(FIRST_URL);
    advanceTime(100);
    assertThat(pool.connectedUrls).containsExactly(FIRST_URL, SECOND_URL);

    connectSocket(~0);
    assertThat(pool.closedSocketIds).containsExactly(0);
    assertThat(pool.calls).hasSize(2);
    assertThat(pool.calls.getLast().get("callId")).isEqualTo(pool.calls.getFirst().get("callId"));
    answerCall(pool.calls.getLast(), "\"result\":1");
    assertThat(statistics.getRecoveryMeter().summarize())
        .isEqualTo(
            new RecoveryMeter.Recovery(0.6, "a worker", Map.of("writes", 0.5, "reconnected", 0.6)));
  }

  @Test
  void keepsSilentGatewayThatAnswersBeforeTheAlternative() {
    sendCommand();
    advanceTime(700);
    assertThat(pool.connectedUrls).containsExactly(FIRST_URL, SECOND_URL);

    answerCall(pool.calls.getFirst(), "\"result\":1");
    advanceTime(3000);
    assertThat(pool.closedSocketIds).containsExactly(~0);
    assertThat(pool.connectedUrls).hasSize(2);
    assertThat(pool.calls).hasSize(1);
    assertThat(statistics.summarize(_ -> true).count()).isEqualTo(1);
  }

  @Test
  void extendsTimeoutByMeasuredRoundTrip() {
    sendCommand();
    for (int roundTripMillis : List.of(200, 600, 100, 1000)) {
      advanceTime(300 + roundTripMillis);
      receiveMessage("{\"id\":\"ping\",\"result\":{}}");
    }
    assertThat(pool.connectedUrls).containsExactly(FIRST_URL);
  }

  @Test
  void keepsConnectionWhileTheGeneratorItselfIsStalled() {
    pool.isStalled = true;
    sendCommand();
    advanceTime(9000);
    assertThat(pool.connectedUrls).containsExactly(FIRST_URL);
  }

  @Test
  void sendsNoTokenToExcludedGateways() {
    sendCommand();
    gatewayUrls = List.of();
    group.onClosed(0);
    advanceTime(3000);
    assertThat(pool.connectedUrls).containsExactly(FIRST_URL);

    gatewayUrls = List.of(FIRST_URL);
    advanceTime(2000);
    assertThat(pool.connectedUrls).containsExactly(FIRST_URL, FIRST_URL);
  }

  @Test
  void resendsEachSecondAndRequiresEqualReplies() {
    pool.answersPings = true;
    sendCommand();
    advanceTime(2500);
    assertThat(pool.calls).hasSize(3);

    answerCall(pool.calls.get(0), "\"result\":1");
    answerCall(pool.calls.get(1), "\"result\":1");
    assertThat(violations.getExamples()).isEmpty();
    answerCall(pool.calls.get(2), "\"result\":2");
    assertThat(violations.getCount()).isEqualTo(1);
    assertThat(statistics.summarize(_ -> true).count()).isEqualTo(1);
    assertThat(statistics.summarize(_ -> true).maxMillis()).isBetween(2500.0, 2530.0);
  }

  @ParameterizedTest
  @CsvSource({"overloaded, 1", "outcome_unknown, 0"})
  void tellsModelWhetherAbandonedCommandCanHaveRun(String code, int expectedNotExecutedCount) {
    sendCommand();
    for (int index = 0, millis = 0; millis < 13_000; millis += 10) {
      if (index < pool.calls.size()) {
        answerCall(pool.calls.get(index++), "\"error\":{\"code\":\"" + code + "\"}");
      }
      advanceTime(10);
    }
    assertThat(statistics.getOutcomeCounts()).containsEntry(LoadGenerator.ABANDONED, 1L);
    assertThat(notExecutedCount).isEqualTo(expectedNotExecutedCount);
  }

  @Test
  void reportsEventThatNoGapAnnounced() {
    subscriptions.add(new Subscription("channel/1", 0, new ReferenceClock(), _ -> true));
    sendCommand();
    receiveMessage("{\"object\":\"channel/1\",\"eventId\":1}");
    receiveMessage("{\"object\":\"channel/1\",\"gap\":{\"from\":2,\"to\":3}}");
    receiveMessage("{\"object\":\"channel/1\",\"eventId\":4}");
    assertThat(violations.getExamples()).isEmpty();
    receiveMessage("{\"object\":\"channel/1\",\"eventId\":6}");
    assertThat(violations.getExamples())
        .singleElement()
        .asString()
        .startsWith("Subscriber at event 4");
  }

  @Test
  void tellsABacklogOfASequentialPlayerFromASlowReply() {
    mode = SimulatedClient.Mode.SEQUENTIAL;
    pool.answersPings = true;
    sendCommand();
    for (int millis = 100; millis <= 130_000; millis += 100) {
      advanceTime(100);
      if (millis % 1000 == 0) {
        group.addArrivals(1);
      }
      if (millis % 1300 == 0) {
        answerCall(pool.calls.getLast(), "\"result\":1");
      }
    }
    assertThat(statistics.summarize(_ -> true).maxMillis()).isGreaterThan(30_000);
    assertThat(statistics.getOutcomeCounts())
        .containsKey(LoadGenerator.SENT_LATE)
        .doesNotContainKey(LoadGenerator.SLOW_REPLY);

    advanceTime(6000);
    answerCall(pool.calls.getLast(), "\"result\":1");
    assertThat(statistics.getOutcomeCounts()).containsEntry(LoadGenerator.SLOW_REPLY, 1L);
  }

  private void sendCommand() {
    group.connectClients(List.of(new FakeClient()));
    clock.runPendingTasks();
    connectSocket(0);
    group.addArrivals(1);
    clock.runPendingTasks();
  }

  private void connectSocket(int id) {
    socketId = id;
    group.onConnected(id);
  }

  private void answerCall(JsonNode call, String field) {
    receiveMessage("{\"id\":" + call.get("id") + "," + field + "}");
  }

  private void receiveMessage(String text) {
    group.onMessage(socketId, Unpooled.wrappedBuffer(text.getBytes(UTF_8)));
  }

  private long getTimeNanos() {
    return clock.eventLoop().ticker().nanoTime();
  }

  private void advanceTime(int millis) {
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      clock.advanceTimeBy(10, TimeUnit.MILLISECONDS);
      clock.runPendingTasks();
    }
  }

  private final class FakeClient implements SimulatedClient {
    @Override
    public String getToken() {
      return "token";
    }

    @Override
    public Mode getMode() {
      return mode;
    }

    @Override
    public List<Subscription> getSubscriptions() {
      return subscriptions;
    }

    @Override
    public Command createNextCommand() {
      return new Command(
          "player/1",
          "write",
          "{}",
          false,
          List.of(),
          Set.of(),
          _ -> true,
          () -> notExecutedCount++);
    }
  }

  private final class FakePool implements SocketPool {
    final List<URI> connectedUrls = new ArrayList<>();
    final List<Integer> connectedSocketIds = new ArrayList<>();
    final List<JsonNode> calls = new ArrayList<>();
    final List<Integer> closedSocketIds = new ArrayList<>();
    boolean isStalled;
    boolean answersPings;

    @Override
    public void requestEcho() {
      if (!isStalled) {
        group.onEcho();
      }
    }

    @Override
    public void connect(int index, URI gatewayUrl, String token) {
      connectedUrls.add(gatewayUrl);
      connectedSocketIds.add(index);
    }

    @Override
    public void send(int index, ByteBuf message) {
      try {
        JsonNode request = JSON.readTree(message.toString(UTF_8));
        if (request.has("method")) {
          calls.add(request);
        } else if (answersPings) {
          answerCall(request, "\"result\":{}");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } finally {
        message.release();
      }
    }

    @Override
    public void disconnect(int index) {
      closedSocketIds.add(index);
      group.onClosed(index);
    }
  }
}
