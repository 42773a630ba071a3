package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.script.AbandonedStepError;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Exchanges with an object that can run no script: its type is removed, or it is quarantined. */
class BlockedExchangeTest extends SessionTestBase {
  private static final String BOX =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: (ctx) => (ctx.balances.mint("gold", 1000), { commitCount: 0 }),
        methods: {
          async transfer(ctx, { from, to, count }) {
            const plan = () => ({
              transfers: [{ currency: "gold", amount: 1, from, to }],
              commit: () => ++ctx.state.commitCount,
            });
            const outcomes = await Promise.allSettled(Array.from({ length: count }, () => ctx.exchange(plan)));
            return outcomes.filter(({ status }) => status === "fulfilled").length;
          },
          async sendLater(ctx) {
            await ctx.sleep(1000);
            ctx.send("box/other", "transfer", { count: 0 });
          },
        },
      });
      """;
  private static final String VAULT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: (ctx) => (ctx.balances.mint("gold", 100), { receivedCount: 0 }),
        canGive: () => false,
        canReceive: (ctx) => ctx.balances.get("gold") < 1000,
        onReceived: (ctx) => void ++ctx.state.receivedCount,
        methods: { open() {} },
      });
      """;

  BlockedExchangeTest() {
    super(BOX);
    deployVaultType();
    callMethod("vault/a", "open", "{}");
  }

  @Test
  void objectOfRemovedTypeNeitherGivesNorReceives() {
    deployScript(BOX);

    assertThat(callMethod("box/a", "transfer", "{'from':'vault/a','to':'box/a','count':1}"))
        .isEqualTo("0");
    assertThat(callMethod("box/a", "transfer", "{'from':'box/a','to':'vault/a','count':1}"))
        .isEqualTo("0");
    assertThat(inspectObject("vault/a").at("/balances/gold").asInt()).isEqualTo(100);
  }

  @Test
  void settlementAtRemovedTypeLeavesRetryableHook() {
    var payment = submitCall("box/a", "transfer", "{'from':'box/a','to':'vault/a','count':1}");
    // The call, and then the vault's vote.
    long turnCount = cluster.readWorkerCounter("leasehold.turns") + 2;
    cluster.runUntil("the vote", () -> cluster.readWorkerCounter("leasehold.turns") == turnCount);
    deployScript(BOX);
    assertThat(awaitOutcome(payment)).isEqualTo("1");
    cluster.waitUntilIdle();
    assertThat(listDeadLetters()).hasSize(1);

    deployVaultType();
    retryDeadLetter("vault/a", listDeadLetters().getFirst());
    assertThat(inspectObject("vault/a").at("/state/receivedCount").asInt()).isOne();
  }

  @Test
  void quarantinedInitiatorDecidesNoExchange() {
    var payments = submitCall("box/a", "transfer", "{'from':'box/a','to':'vault/a','count':40}");
    cluster.runFor(Duration.ofMillis(50));
    cluster.sendRequest(
        0, new ShardRequest.SetQuarantine("box/a", Quarantine.createManual("test")));
    int commitCount = inspectObject("box/a").at("/state/commitCount").asInt();
    assertThat(commitCount).isBetween(1, 39);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(inspectObject("box/a").at("/state/commitCount").asInt()).isEqualTo(commitCount);
    assertThat(callMethod("box/b", "transfer", "{'from':'box/b','to':'vault/a','count':1}"))
        .as("an exchange that any remaining reservation would block")
        .isEqualTo("1");

    cluster.sendRequest(0, new ShardRequest.SetQuarantine("box/a", null));
    assertThat(awaitOutcome(payments)).isEqualTo(Integer.toString(commitCount));
    assertThat(inspectObject("vault/a").at("/balances/gold").asInt()).isEqualTo(101 + commitCount);
  }

  @Test
  void abandonedStepFailsHandlerOfEarlierRelease() {
    var reply = submitCall("box/a", "sendLater", "{}");
    cluster.runFor(Duration.ofMillis(100));
    deployScript(BOX);
    cluster.waitFor(
        injectFault(
            "endSleep",
            () -> {
              throw new AbandonedStepError("Stopped by force");
            }));

    assertThat(awaitOutcome(reply)).contains("quarantined", "Stopped by force");
    assertThat(inspectObject("box/a").get("suspendedHandlerCount").asInt()).isZero();
  }

  private void deployVaultType() {
    deploySources(Map.of("scripts/box.js", BOX, "scripts/vault.js", VAULT));
  }

  private JsonNode inspectObject(String objectId) {
    ObjectReply reply =
        cluster.waitFor(
            cluster.submitRequest(objectId, CallMode.READ, new ObjectRequest.Inspect()));
    return SimulatedClient.parseJson(((ObjectReply.Success) reply).result());
  }
}
