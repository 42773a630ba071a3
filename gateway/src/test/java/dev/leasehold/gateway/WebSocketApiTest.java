package dev.leasehold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.gateway.auth.PlayerQuotas;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WebSocketApiTest {
  private static final String ECHO = "{'id':1,'op':'call','object':'orc/1','method':'echo'";
  private static final String SUBSCRIBE = "{'id':'s','op':'subscribe','object':'orc/1'}";

  @AutoClose private final TestGateway gateway = new TestGateway();
  private final RawClient service = connectAs(Role.SERVICE);

  WebSocketApiTest() throws Exception {}

  @Test
  void forwardsEveryKindOfArgumentUnchanged() throws Exception {
    for (String json : List.of("null", "true", "-1.5", "12", "\"é\\\"\"", "[1,[]]", "{\"id\":2}")) {
      String expected = "{\"id\":1,\"result\":" + json + ",\"version\":7}";
      assertThat(service.exchangeMessage(ECHO + ",'args':" + json + "}")).hasToString(expected);
      assertThat(
              service.exchangeMessage(
                  "{'args' : " + json + " , 'x':{'id':3}," + ECHO.substring(1) + "}"))
          .hasToString(expected);
    }
  }

  @Test
  void attributesErrorsToTheirRequest() throws Exception {
    for (String members :
        List.of(
            "'op':'fly'",
            "'op':'call'",
            "'op':7",
            "'args':" + "[".repeat(70) + "]".repeat(70),
            "'op':'subscribe','object':'orc/1','after':-1",
            "'op':'call','object':'orc/1','method':'echo','callId':'\\ud800'")) {
      JsonNode response = service.exchangeMessage("{" + members + ",'id':'a'}");
      assertThat(response.path("id").asText() + " " + getErrorCode(response))
          .as(members)
          .isEqualTo("a invalid_request");
    }
    assertThat(service.exchangeMessage("[").path("id").isNull()).isTrue();
    assertThat(getErrorCode(service.exchangeMessage(ECHO + ",'args':" + "[".repeat(1_000_000))))
        .isEqualTo("invalid_request");
    assertThat(
            getErrorCode(service.exchangeMessage(ECHO + ",'args':'" + "x".repeat(2 << 20) + "'}")))
        .isEqualTo("too_large");
    service.writeBytes(RawClient.encodeFrame(0x81, 1 << 30, new byte[0]));
    assertThat(service.readMessage().path("closeCode").asInt()).isEqualTo(1009);
  }

  @Test
  void framesRepliesAroundEachLengthBoundary() throws Exception {
    for (int boundary : new int[] {126, 8 << 10, 64 << 10}) {
      for (int length = boundary - 40; length < boundary - 24; length++) {
        String text = "x".repeat(length);
        assertThat(service.exchangeMessage(ECHO + ",'args':'" + text + "'}"))
            .hasToString("{\"id\":1,\"result\":\"" + text + "\",\"version\":7}");
      }
    }
  }

  @Test
  void delaysHandshakeUntilGatewayHasTokenKeys() throws Exception {
    try (TestGateway starting = new TestGateway(null, /* hasKeys= */ false)) {
      String token = starting.issueToken(Role.SERVICE);
      RawClient valid = starting.connect();
      valid.writeBytes(RawClient.formatHandshake(token).getBytes(UTF_8));
      RawClient invalid = starting.connect();
      invalid.writeBytes(
          RawClient.formatHandshake(gateway.issueToken(Role.SERVICE)).getBytes(UTF_8));
      // Other requests are refused at once, because their connection stays usable.
      assertThat(
              starting
                  .connect()
                  .sendRequest("POST /v1/objects/orc/1/calls/echo", token, "1")
                  .status())
          .isEqualTo(503);

      starting.server.setTokenKeys(List.of(starting.key));

      assertThat(valid.readResponse().status()).isEqualTo(101);
      assertThat(valid.exchangeMessage(ECHO + ",'args':1}").path("result").asInt()).isEqualTo(1);
      assertThat(invalid.readResponse().status()).isEqualTo(401);
    }
  }

  @Test
  void joinsFragments() throws Exception {
    service.writeBytes(RawClient.encodeFrame(0x01, 8, "{\"id\":5,".getBytes(UTF_8)));
    service.writeBytes(RawClient.encodeFrame(0x80, 12, "\"op\":\"ping\"}".getBytes(UTF_8)));
    assertThat(service.readMessage().at("/result/serverTime").asLong()).isPositive();
  }

  @Test
  void authenticatesByMessageAndClosesWhenKeyIsRemoved() throws Exception {
    RawClient client = gateway.connect().upgrade(null);
    assertThat(getErrorCode(client.exchangeMessage(ECHO + "}"))).isEqualTo("unauthenticated");
    assertThat(getErrorCode(client.exchangeMessage(SUBSCRIBE))).isEqualTo("unauthenticated");
    String authenticate = "{'id':1,'op':'authenticate','token':'";
    assertThat(
            client
                .exchangeMessage(authenticate + gateway.issueToken(Role.ADMIN) + "'}")
                .at("/result/role")
                .asText())
        .isEqualTo("admin");
    assertThat(
            getErrorCode(
                client.exchangeMessage(authenticate + gateway.issueToken(Role.PLAYER) + "'}")))
        .isEqualTo("forbidden");
    gateway.server.setTokenKeys(List.of(TokenKey.generate(Role.ADMIN)));
    assertThat(client.readMessage().path("closeCode").asInt()).isEqualTo(1008);
  }

  @Test
  void sendsLargeMessageInPartsOfWholeCharacters() throws Exception {
    service.exchangeMessage(
        "{'id':1,'op':'authenticate','acceptsParts':true,'token':'"
            + gateway.issueToken(Role.SERVICE)
            + "'}");
    String text = "é€🗡".repeat(10_000);
    service.sendMessage(ECHO + ",'args':'" + text + "'}");
    List<String> parts = new ArrayList<>();
    RawClient.Frame frame;
    do {
      frame = service.readFrame();
      parts.add(new String(frame.payload(), UTF_8));
    } while (frame.opcode() == 2);
    assertThat(parts).hasSizeGreaterThan(10);
    assertThat(String.join("", parts))
        .isEqualTo("{\"id\":1,\"result\":\"" + text + "\",\"version\":7}");
  }

  @Test
  void joinsSmallMessagesIntoArraysAndKeepsTheOrder() throws Exception {
    List<String> texts =
        IntStream.range(0, 600)
            .mapToObj(index -> "x".repeat(index == 300 ? 9000 : index % 50))
            .toList();
    service.exchangeMessage(
        "{'id':1,'op':'authenticate','acceptsBatches':true,'token':'"
            + gateway.issueToken(Role.SERVICE)
            + "'}");
    service.exchangeMessage(SUBSCRIBE);
    gateway.store.emitEvents("said", texts.stream().map(text -> '"' + text + '"').toList());
    List<String> receivedTexts = new ArrayList<>();
    int frameCount = 0;
    for (; receivedTexts.size() < texts.size(); frameCount++) {
      JsonNode frame = service.readMessage();
      (frame.isArray() ? frame.valueStream() : Stream.of(frame))
          .forEach(event -> receivedTexts.add(event.required("data").textValue()));
    }
    assertThat(receivedTexts).isEqualTo(texts);
    assertThat(frameCount).isLessThan(30);
  }

  @Test
  void sendsNoEventAfterKeyIsRemoved() throws Exception {
    service.exchangeMessage(SUBSCRIBE);
    gateway.server.setTokenKeys(List.of(TokenKey.generate(Role.ADMIN)));
    gateway.store.emitEvent("secret", "1");
    assertThat(service.readMessage().path("closeCode").asInt()).isEqualTo(1008);
  }

  @Test
  void restrictsPlayers() throws Exception {
    RawClient player = connectAs(Role.PLAYER);
    String futureId =
        CallIds.createUuidV7(System.currentTimeMillis() + 3_600_000, new SplittableRandom(1));
    assertThat(getErrorCode(player.exchangeMessage(ECHO + ",'caller':'orc/2'}")))
        .isEqualTo("forbidden");
    assertThat(getErrorCode(player.exchangeMessage(ECHO + ",'callId':'forever'}")))
        .isEqualTo("invalid_request");
    assertThat(getErrorCode(player.exchangeMessage(ECHO + ",'callId':'" + futureId + "'}")))
        .isEqualTo("invalid_request");
    List<String> codes = new ArrayList<>();
    while (codes.size() < 50 && !codes.contains("overloaded")) {
      codes.add(
          getErrorCode(
              connectAs(Role.PLAYER)
                  .exchangeMessage(ECHO + ",'args':'" + "x".repeat(1_000_000) + "'}")));
    }
    assertThat(codes).startsWith("", "", "").endsWith("overloaded");
    assertThat(service.exchangeMessage(ECHO + "}").has("result")).isTrue();
  }

  @Test
  void stalledSubscriberGetsGapWhileOthersGetEveryEvent() throws Exception {
    RawClient stalled = connectAs(Role.PLAYER);
    assertThat(stalled.exchangeMessage(SUBSCRIBE))
        .hasToString("{\"id\":\"s\",\"result\":{\"after\":0}}");
    service.exchangeMessage(SUBSCRIBE);
    int eventCount = 400;
    for (int eventId = 1; eventId <= eventCount; eventId++) {
      gateway.store.emitEvent("noise", '"' + "x".repeat(100_000) + '"');
      assertThat(service.readMessage().path("eventId").asInt()).isEqualTo(eventId);
    }
    int gapCount = 0;
    int position = 0;
    while (position < eventCount) {
      JsonNode message = stalled.readMessage();
      boolean isGap = message.has("gap");
      assertThat(message.at(isGap ? "/gap/from" : "/eventId").asInt()).isEqualTo(position + 1);
      position = message.at(isGap ? "/gap/to" : "/eventId").asInt();
      gapCount += isGap ? 1 : 0;
    }
    assertThat(gapCount).isPositive();
  }

  @Test
  void evictsClientThatReadsNoResponses() throws Exception {
    RawClient stalled = connectAs(Role.SERVICE);
    byte[] payload =
        (ECHO + ",'args':'" + "x".repeat(100_000) + "'}").replace('\'', '"').getBytes(UTF_8);
    byte[] frame = RawClient.encodeFrame(0x81, payload.length, payload);
    assertThatThrownBy(
            () -> {
              for (int index = 0; index < 1000; index++) {
                stalled.writeBytes(frame);
              }
            })
        .isInstanceOf(IOException.class);
    assertThat(service.exchangeMessage(ECHO + "}").has("result")).isTrue();
    assertThat(gateway.readMetric("evictions")).isEqualTo(1);
  }

  @Test
  void evictsClientsThatLeaveMessagesIncomplete() throws Exception {
    byte[] incompleteFrame = RawClient.encodeFrame(0x81, 2 << 20, new byte[1 << 20]);
    int writeFailureCount = 0;
    for (int index = 0; index < 40; index++) {
      RawClient stalled = connectAs(Role.PLAYER);
      try {
        stalled.writeBytes(incompleteFrame);
      } catch (IOException _) {
        writeFailureCount++;
      }
    }
    Polling.awaitCondition(
        "the connections are evicted", () -> gateway.readMetric("evictions") >= 40 - 18);
    assertThat(gateway.readMetric("evictions")).isGreaterThanOrEqualTo(writeFailureCount);
    assertThat(service.exchangeMessage(ECHO + "}").has("result")).isTrue();
  }

  @Test
  void answersForwardedCallsBeforeClosing() throws Exception {
    byte[] call =
        (ECHO.replace("echo", "hang") + ",'timeoutMs':1000}").replace('\'', '"').getBytes(UTF_8);
    service.writeBytes(RawClient.encodeFrame(0x81, call.length, call));
    Polling.awaitCondition(
        "the call has arrived",
        () -> gateway.readMetric("pending.calls") + gateway.readMetric("calls") == 1);
    gateway.server.close();
    assertThat(getErrorCode(service.readMessage())).isEqualTo("outcome_unknown");
    assertThat(service.readMessage().path("closeCode").asInt()).isEqualTo(1001);
  }

  private RawClient connectAs(Role role) throws IOException {
    return gateway.connect().upgrade(gateway.issueToken(role));
  }

  private static String getErrorCode(JsonNode response) {
    return response.at("/error/code").asText();
  }

  @Test
  void resumedSessionTakesOverTheSubscriptionQuotaOfItsLostConnection() throws Exception {
    RawClient lost = connectPlayer("first");
    String request = "{'id':1,'op':'subscribe','object':'orc/";
    for (int index = 0; index < PlayerQuotas.MAX_SUBSCRIPTIONS; index++) {
      assertThat(lost.exchangeMessage(request + index + "'}").has("result")).isTrue();
    }
    assertThat(
            connectPlayer("second").exchangeMessage(request + "0'}").at("/error/reason").asText())
        .isEqualTo("too_many_subscriptions");

    assertThat(connectPlayer("first").exchangeMessage(request + "0'}").path("error")).isEmpty();
    assertThat(lost.readMessage().has("closeCode")).isTrue();
  }

  @Test
  void opensSessionBeforeCallThatWasAdmittedUnderOutdatedSettings() throws Exception {
    gateway.store.staleSettingsListener =
        () -> gateway.server.updateWorld(TestWorlds.createWorldWithSessions(2));

    assertThat(connectPlayer("first").exchangeMessage(ECHO + "}").path("error")).isEmpty();
    assertThat(gateway.store.calledObjectIds).containsOnlyOnce("orc/1");
    assertThat(gateway.store.calledObjectIds.getFirst()).startsWith("leasehold-gateway/");
  }

  @Test
  void resumedSessionReplacesItsOldestConnectionAtTheLimit() throws Exception {
    gateway.server.updateWorld(TestWorlds.createWorldWithSessions(2));
    RawClient oldest = connectPlayer("first");
    for (int index = 1; index < 16; index++) {
      connectPlayer("first");
    }

    assertThat(connectPlayer("second").exchangeMessage(ECHO + "}").at("/error/reason").asText())
        .isEqualTo("too_many_sessions");
    assertThat(connectPlayer("first").exchangeMessage(ECHO + "}").path("error")).isEmpty();
    assertThat(oldest.readMessage().has("closeCode")).isTrue();
  }

  private RawClient connectPlayer(String sessionKey) throws Exception {
    RawClient player = gateway.connect().upgrade(null);
    player.exchangeMessage(
        "{'id':1,'op':'authenticate','token':'%s','session':'%s'}"
            .formatted(gateway.issueToken(Role.PLAYER), sessionKey));
    return player;
  }

  @Test
  void usesClusterTimeForCallIdsAndTokens() throws Exception {
    RawClient player = connectPlayer("first");
    gateway.clockOffsetMillis = 30 * 60_000;
    long clusterTimeMillis = System.currentTimeMillis() + gateway.clockOffsetMillis;
    String callId = CallIds.createUuidV7(clusterTimeMillis, new SplittableRandom(1));

    assertThat(player.exchangeMessage("{'id':1,'op':'ping'}").at("/result/serverTime").asLong())
        .isGreaterThanOrEqualTo(clusterTimeMillis);
    assertThat(player.exchangeMessage(ECHO + ",'callId':'" + callId + "'}").path("error"))
        .isEmpty();

    gateway.clockOffsetMillis = 2 * 3_600_000;
    assertThat(
            gateway
                .connect()
                .sendRequest(
                    "POST /v1/objects/orc/1/calls/echo", gateway.issueToken(Role.SERVICE), "1")
                .status())
        .isEqualTo(401);
  }
}
