package dev.leasehold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.http.RouteResponse;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.transport.machine.Polling;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpApiTest {
  private static final String ECHO = "POST /v1/objects/orc/1/calls/echo";

  @AutoClose private final TestGateway gateway = new TestGateway();
  private final String token = gateway.issueToken(Role.SERVICE);
  private final RawClient client = gateway.connect();

  HttpApiTest() throws Exception {}

  @ParameterizedTest
  @CsvSource({
    "POST /v1/objects/orc/1/calls/refuse, 409, refused",
    "POST /v1/objects/orc/1/calls/fail, 500, script_error",
    "POST /v1/objects/orc/1/calls/hang, 504, outcome_unknown",
    "POST /v1/objects/orc/UNAVAILABLE/calls/echo, 503, unavailable",
    "POST /v1/objects/orc/OVERLOADED/calls/echo, 429, overloaded",
    "POST /v1/objects/orc/CALL_ID_EXPIRED/calls/echo, 410, call_id_expired",
    "POST /v1/objects/orc/a%2Fb/calls/echo, 400, invalid_request",
    "POST /v1/objects/orc/%FF/calls/echo, 400, invalid_request",
    "POST /v1/objects/orc/%F/calls/echo, 400, invalid_request",
    "POST /v1/objects/elf/1/calls/echo, 404, not_found",
    "GET /v1/objects/elf/1/events, 404, not_found",
    "GET /v1/objects/orc/1, 403, forbidden",
    "GET /v1/ws, 400, invalid_request",
    "GET /console/..%2Fopenapi.json, 404, not_found",
    "GET /v1/objects/orc/1/calls/echo, 405, method_not_allowed",
    "DELETE /v1/objects/orc/1, 405, method_not_allowed",
    "POST /openapi.json, 405, method_not_allowed",
    "GET /nothing, 404, not_found"
  })
  void reportsProblemAndKeepsConnection(String requestLine, int expectedStatus, String expectedCode)
      throws Exception {
    RawClient.Response response =
        client.sendRequest(
            requestLine,
            token,
            "",
            "Leasehold-Timeout-Ms: " + (expectedStatus == 504 ? 1 : 10_000));
    assertThat(response.status()).isEqualTo(expectedStatus);
    assertThat(response.head()).contains("application/problem+json");
    assertThat(response.parseBody().path("code").asText()).isEqualTo(expectedCode);
    assertThat(client.sendRequest(ECHO, token, "").body())
        .isEqualTo("{\"result\":{},\"version\":7}");
  }

  @Test
  void scopesCallIdsToCaller() throws Exception {
    assertThat(client.sendRequest(ECHO, token, "[1]", "Idempotency-Key: a").status())
        .isEqualTo(200);
    assertThat(client.sendRequest(ECHO, token, "[ 1 ]", "Idempotency-Key: a").status())
        .isEqualTo(200);
    assertThat(client.sendRequest(ECHO, token, "[2]", "Idempotency-Key: a").status())
        .isEqualTo(422);
    assertThat(
            client
                .sendRequest(ECHO, token, "[2]", "Idempotency-Key: a", "Leasehold-Caller: orc/2")
                .status())
        .isEqualTo(200);
  }

  @Test
  void countsNoLatencyForAConsumersPoll() throws Exception {
    client.sendRequest("POST /v1/objects/leasehold-feed/news/calls/claim", token, "{}");
    assertThat(gateway.readMetric("calls")).isEqualTo(1);
    assertThat(gateway.readMetric("call.latency")).isZero();
    client.sendRequest(ECHO, token, "{}");
    assertThat(gateway.readMetric("call.latency")).isEqualTo(1);
  }

  @Test
  void acceptsPlayersQuotedCallId() throws Exception {
    String callId = CallIds.createUuidV7(System.currentTimeMillis(), new SplittableRandom(1));
    String header = "Idempotency-Key: \"" + callId + "\"";
    assertThat(client.sendRequest(ECHO, gateway.issueToken(Role.PLAYER), "", header).status())
        .isEqualTo(200);
  }

  @Test
  void namesAllowedMethodDespiteFallbackRoute() throws Exception {
    gateway.routes.addAdmin("POST", "/deploy", _ -> RouteResponse.text(200, ""));
    gateway.routes.addPublic("/{file}", _ -> RouteResponse.text(200, ""));
    assertThat(client.sendRequest("GET /deploy", null, null).head())
        .contains(" 405 ", "allow: POST");
    assertThat(client.sendRequest("GET /other", null, null).status()).isEqualTo(200);
    assertThat(client.sendRequest("POST /other", null, "").status()).isEqualTo(404);
  }

  @Test
  void allowsOtherOriginsOnlyForObjects() throws Exception {
    String origin = "Origin: https://game.example";
    String permission = "access-control-allow-origin: *";
    assertThat(client.sendRequest(ECHO.replace("POST", "OPTIONS"), null, null, origin).head())
        .contains(" 204 ", permission, "Authorization", "Idempotency-Key", "Last-Event-ID");
    assertThat(client.sendRequest(ECHO, token, "", origin).head()).contains(" 200 ", permission);
    assertThat(client.sendRequest(ECHO, null, "", origin).head()).contains(" 401 ", permission);
    assertThat(client.sendRequest("GET /console", null, null, origin).head())
        .doesNotContain(permission);
    assertThat(client.sendRequest("GET /v1/objects/orc/1/events", token, null, origin).head())
        .contains("text/event-stream", permission);
  }

  @Test
  void decodesObjectKey() throws Exception {
    assertThat(
            client
                .sendRequest(
                    "GET /v1/objects/orc/%C3%A9+%20x?a=b", gateway.issueToken(Role.ADMIN), null)
                .body())
        .isEqualTo("\"orc/é+ x\"");
  }

  @Test
  void refusesFromHeadAlone() throws Exception {
    assertThat(client.sendRequest(ECHO, null, null, "Content-Length: 10").status()).isEqualTo(401);
    assertThat(
            gateway.connect().sendRequest(ECHO, token, null, "Content-Length: 9000000000").status())
        .isEqualTo(413);
    assertThat(gateway.connect().sendRequest(ECHO, token, null, "Content-Length: -1").status())
        .isEqualTo(400);
    assertThat(
            gateway
                .connect()
                .sendRequest(ECHO, token, null, "Content-Length: 1", "Expect: 100-continue")
                .status())
        .isEqualTo(100);
  }

  @Test
  void discardsOversizedChunkedBody() throws Exception {
    client.writeBytes(
        (RawClient.formatRequest(ECHO, token, null, "Transfer-Encoding: chunked")
                + "200000\r\n"
                + " ".repeat(2 << 20)
                + "\r\n0\r\n\r\n")
            .getBytes(UTF_8));
    assertThat(client.readResponse().status()).isEqualTo(413);
    assertThat(client.sendRequest(ECHO, token, "1").status()).isEqualTo(200);
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    client.writeBytes(
        IntStream.range(0, 100)
            .mapToObj(
                index -> RawClient.formatRequest(ECHO, index % 3 == 0 ? null : token, "" + index))
            .collect(Collectors.joining())
            .getBytes(UTF_8));
    for (int index = 0; index < 100; index++) {
      assertThat(client.readResponse().body())
          .contains(index % 3 == 0 ? "unauthenticated" : "\"result\":" + index + ",");
    }
  }

  @Test
  void startsEveryConnectionOfBurstInWhichSomeCloseAtOnce() throws Exception {
    List<RawClient> open = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      RawClient next = gateway.connect();
      next.writeBytes(RawClient.formatRequest(ECHO, token, " ".repeat(5000) + 1).getBytes(UTF_8));
      if (index % 2 == 0) {
        next.close();
      } else {
        open.add(next);
      }
    }
    for (RawClient next : open) {
      assertThat(next.readResponse().status()).isEqualTo(200);
    }
  }

  @Test
  void answersDeepPipeline() throws Exception {
    client.writeBytes("GET /nothing HTTP/1.1\r\n\r\n".repeat(1000).getBytes(UTF_8));
    for (int index = 0; index < 1000; index++) {
      assertThat(client.readResponse().status()).isEqualTo(404);
    }
  }

  @Test
  void evictsClientsThatQueueManyTinyRequests() throws Exception {
    byte[] requests =
        (RawClient.formatRequest("GET /v1/objects/orc/1/events", token, null)
                + "GET / HTTP/1.1\r\n\r\n".repeat(90))
            .getBytes(UTF_8);
    for (int index = 0; index < 450; index++) {
      gateway.connect().writeBytes(requests);
    }
    Polling.awaitCondition("a connection is evicted", () -> gateway.readMetric("evictions") > 0);
    assertThat(client.sendRequest(ECHO, token, "1").status()).isEqualTo(200);
  }

  @Test
  void streamsEventsAndReportsGap() throws Exception {
    gateway.store.emitEvent("old", "1");
    gateway.store.emitEvent("old", "2");
    assertThat(
            client
                .sendRequest("GET /v1/objects/orc/1/events", token, null, "Last-Event-ID: 0")
                .head())
        .contains("text/event-stream");
    gateway.store.emitEvent("a\n\nid: 99", "{}");
    assertThat(client.readChunk() + client.readChunk() + client.readChunk())
        .isEqualTo(
            "id: 0\n\nid: 2\nevent: gap\ndata: {\"from\":1,\"to\":2}\n\nid: 3\nevent: a%0A%0Aid: 99\ndata: {}\n\n");
    gateway.store.emitEvent("gap", "{}");
    assertThat(client.readChunk()).isEqualTo("id: 4\nevent: %67ap\ndata: {}\n\n");
    client.close();
    Polling.awaitCondition(
        "no subscription remains", () -> gateway.readMetric("subscriptions") == 0);
  }

  @Test
  void servesAdminRouteOnlyToAdminAndReportsItsFailure() throws Exception {
    gateway.routes.addAdmin(
        "POST",
        "/copy/{outcome}",
        request -> {
          if (request.getPathParameter("outcome").equals("failure")) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "lost the store");
          }
          return new RouteResponse(200, "text/plain", request.body());
        });
    String adminToken = gateway.issueToken(Role.ADMIN);
    assertThat(client.sendRequest("POST /copy/success", token, "abc").status()).isEqualTo(403);
    assertThat(client.sendRequest("POST /copy/failure", adminToken, "").status()).isEqualTo(503);
    assertThat(client.sendRequest("POST /copy/success", adminToken, "abc").body()).isEqualTo("abc");
  }

  @ParameterizedTest
  @CsvSource({"POST /v1/objects/orc/1/calls/echo", "POST /deploy"})
  void checksTokenAgainWhenBodyArrives(String requestLine) throws Exception {
    gateway.routes.addAdmin("POST", "/deploy", _ -> RouteResponse.text(200, ""));
    String adminToken = gateway.issueToken(Role.ADMIN);
    assertThat(
            client
                .sendRequest(
                    requestLine, adminToken, null, "Content-Length: 2", "Expect: 100-continue")
                .status())
        .isEqualTo(100);

    gateway.server.setTokenKeys(List.of(TokenKey.generate(Role.ADMIN)));
    client.writeBytes(new byte[] {'{', '}'});

    assertThat(client.readResponse().status()).isEqualTo(401);
  }
}
