package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.object.ObjectReply;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A service's response to an object whose migration waits for the calling handler. */
class ServiceMigrationTest extends ScriptedClusterTestBase {
  private static final String SERVICE = "leasehold-service/payments";
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ format: 1 }),
        methods: {
          reserve: (ctx) => ctx.sleep(300),
          async buy(ctx) {
            await ctx.call("box/shop", "reserve");
            return ctx.callService("payments", "charge", {}, { timeoutMs: 500 });
          },
          getFormat: (ctx) => ctx.state.format,
        },
        %s
      });
      """;

  ServiceMigrationTest() {
    super(SCRIPT.formatted(""));
  }

  @Test
  void holdOfNewCallsDoesNotDelayResponseBeyondItsTimeout() {
    callMethod("box/player", "getFormat", "{}");
    callMethod("box/shop", "getFormat", "{}");
    CompletableFuture<ObjectReply> purchase = submitCall("box/player", "buy", "{}");
    cluster.runFor(Duration.ofMillis(100));
    deployScript(SCRIPT.formatted("stateVersion: 2, migrations: { 2(s) { s.format = 2; } },"));
    CompletableFuture<ObjectReply> format = submitCall("box/player", "getFormat", "{}");
    cluster.runFor(Duration.ofMillis(300));
    JsonNode range = callForJson("claim", "{'group':'default'}").at("/ranges/0");
    String entry = callForJson("read", range.toString()).get(0).asText();
    JsonNode requestId = SimulatedClient.parseJson(entry.getBytes(UTF_8)).get("id");
    assertThat(format).isNotDone();

    JsonNode wasAwaited =
        callForJson(
            "respond",
            "{'group':'default','from':0,'id':%s,'object':'box/player','result':'charged'}"
                .formatted(requestId));

    assertThat(awaitOutcome(purchase)).isEqualTo("'charged'");
    assertThat(wasAwaited.booleanValue()).isTrue();
    assertThat(awaitOutcome(format)).isEqualTo("2");
  }

  private JsonNode callForJson(String method, String arguments) {
    ObjectReply reply = cluster.waitFor(submitCall(SERVICE, method, arguments));
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return SimulatedClient.parseJson(((ObjectReply.Success) reply).result());
  }
}
