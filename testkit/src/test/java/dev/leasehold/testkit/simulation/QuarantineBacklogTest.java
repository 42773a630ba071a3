package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quarantined object with more waiting responses than its delivery window holds. */
class QuarantineBacklogTest extends ScriptedClusterTestBase {
  QuarantineBacklogTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ responseCount: 0, countAtSend: null }),
          methods: {
            startCalls(ctx) {
              for (let index = 0; index < 12; index++) {
                ctx.call("box/b", "respondLater", 300_000).then(() => ctx.state.responseCount++);
              }
            },
            respondLater: (ctx, length) => ctx.sleep(1000).then(() => "x".repeat(length)),
            startLargeCall: (ctx) => void ctx.call("box/b", "respondLater", 15_000_000).then(() => ctx.state.responseCount++),
            chargeTarget: (ctx) => ctx.exchange(() => ({ transfers: [{ currency: "gold", amount: 1, from: "box/a", to: ctx.id }] })),
            mintGold: (ctx, amount) => void ctx.balances.mint("gold", amount),
            callTarget: (ctx) => ctx.call("box/a", "recordCount"),
            sendToTarget: (ctx) => ctx.send("box/a", "recordCount"),
            recordCount: (ctx) => void (ctx.state.countAtSend = ctx.state.responseCount),
          },
          queries: { getCountAtSend: (ctx) => ctx.state.countAtSend },
        });
        """);
  }

  @BeforeEach
  void quarantineCaller() {
    callMethod("box/a", "startCalls", "{}");
    quarantineObject("box/a");
    cluster.runFor(Duration.ofSeconds(5));
  }

  @Test
  void failsCallsFromObjects() {
    for (int index = 0; index < 4; index++) {
      assertThat(callMethod("box/b", "callTarget", "{}")).contains("box/a is quarantined");
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void answersExchangeSteps() {
    assertThat(callMethod("box/b", "chargeTarget", "{}")).contains("box/a has 0 gold");
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 1 << 30})
  void deliversEachStepAndResponseOnce(long shardHeapBytes) {
    cluster =
        new SimulatedCluster(
            1,
            world,
            new SimulatedCluster.Options(
                3, 1, 1, 500_000, ExecutorLimits.DEFAULT, _ -> shardHeapBytes, false));
    callMethod("box/a", "mintGold", "3");
    quarantineCaller();
    for (int index = 0; index < 3; index++) {
      var reply = submitCall("box/b", "chargeTarget", "{}");
      cluster.runFor(Duration.ofMillis(2));
      cluster.killNode("store-" + index);
      cluster.startNode("store-" + index);
      assertThat(awaitOutcome(reply)).contains("exchangeId");
      cluster.runFor(Duration.ofSeconds(3));
    }
    assertThat(callMethod("box/b", "chargeTarget", "{}")).contains("box/a has 0 gold");

    cluster.sendRequest(0, new ShardRequest.SetQuarantine("box/a", null));
    callMethod("box/b", "callTarget", "{}");
    assertThat(callMethod("box/a", "getCountAtSend", "{}")).isEqualTo("12");
    cluster.waitUntilIdle();
  }

  @Test
  void waitingResponsesDelayNoOtherObject() {
    for (int index = 0; index < 5; index++) {
      callMethod("box/" + index, "startLargeCall", "{}");
      quarantineObject("box/" + index);
      cluster.runFor(Duration.ofSeconds(2));
    }

    assertThat(callMethod("box/b", "recordCount", "{}")).isEqualTo("null");
  }

  @Test
  void consumesResponsesOnceTheHandlerIsCancelled() {
    var request = new ObjectRequest.CancelHandler(1);
    assertThat(awaitOutcome(cluster.submitRequest("box/a", CallMode.WRITE, request)))
        .contains("terminated");

    assertThatNoException().isThrownBy(cluster::waitUntilIdle);
  }

  @Test
  void sendThatOutlastsTheQuarantineOvertakesNoResponse() {
    submitCall("box/b", "sendToTarget", "{}");
    // The worker dies when the send reaches box/a, which therefore does not consume it.
    getExecutorThread()
        .setClockListener(
            () -> {
              if (cluster.readWorkerCounter("leasehold.dead.letters") > 0
                  && cluster.getProcess("worker-0").isRunning()) {
                cluster.killNode("worker-0");
              }
            });
    cluster.runFor(Duration.ofMillis(100));
    cluster.sendRequest(0, new ShardRequest.SetQuarantine("box/a", null));
    cluster.startNode("worker-0");
    cluster.waitUntilIdle();

    assertThat(callMethod("box/a", "getCountAtSend", "{}")).isEqualTo("12");
  }

  private void quarantineObject(String objectId) {
    cluster.sendRequest(
        0, new ShardRequest.SetQuarantine(objectId, Quarantine.createManual("test")));
  }
}
