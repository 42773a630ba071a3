package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which budget pays for a step that passes its allocation limit. */
class OverrunTest {
  private static final Map<String, String> SOURCES =
      Map.of(
          "scripts/box.js",
          """
          import { defineObject } from "leasehold";
          function allocateForever() {
            while (true) new ArrayBuffer(100_000);
          }
          const transferGold = (ctx, from, to, data) =>
            ctx.exchange(() => ({ transfers: [{ currency: "gold", amount: 1, from, to, data }] }));
          export default defineObject({
            playerAccess: { compute: "any", relay: "any", computeLater: "any", give: "any", take: "any" },
            canGive: (ctx, leg) => !leg.data.canGive || allocateForever(),
            onReceived(ctx, leg) {
              if (leg.data.onReceived) allocateForever();
              ctx.state.hasReceived = true;
            },
            methods: {
              overrunInPlan: (ctx) => ctx.exchange(allocateForever),
              overrunInCommit: (ctx) => ctx.exchange(() => ({ commit: allocateForever })),
              compute: (ctx, overruns) => overruns && allocateForever(),
              relay: (ctx, overruns) => ctx.call(`${ctx.id}-peer`, "compute", overruns),
              computeLater: (ctx, overruns) => ctx.setTimer("later", 0, "compute", overruns),
              mint: (ctx) => void ctx.balances.mint("gold", 10),
              give: (ctx, onReceived) => transferGold(ctx, ctx.id, "box/shared", { onReceived }),
              take: (ctx, canGive) => transferGold(ctx, "box/shared", ctx.id, { canGive }),
              hasReceived: (ctx) => ctx.state.hasReceived === true,
            },
          });
          """);
  private static final SimulatedWorld WORLD = createWorld();
  private static final String BUDGET_FAILURE = "repeatedly passed";
  private static final String OVERRUN = "The turn exceeded its";
  private static final int OBJECT_COUNT = 5;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, WORLD, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"overrunInPlan", "overrunInCommit"})
  void chargesExchangeCallbackToItsMethod(String method) {
    assertThat(callMethod("service", "box/0", method, true)).contains(OVERRUN);
    assertThat(callMethod("service", "box/0", method, true)).contains(OVERRUN);
    assertThat(callMethod("service", "box/0", method, true)).contains(BUDGET_FAILURE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"compute", "relay"})
  void overrunsOfOnePlayerFailNoCallOfAnother(String method) {
    overrunOnEachObject(method);

    assertThat(callMethod("player/eve", "box/0", method, false)).contains(BUDGET_FAILURE);
    assertThat(callMethod("player/ann", "box/0", method, false)).isEqualTo("false");
  }

  @Test
  void overrunsInTimersOfOnePlayerFailNoCallOfAnother() {
    overrunOnEachObject("computeLater");

    assertThat(callMethod("player/ann", "box/0", "compute", false)).isEqualTo("false");
  }

  @Test
  void timerWaitsForBudgetOfItsPlayer() {
    callMethod("service", "box/0", "compute", false);
    callMethod("player/eve", "box/0", "compute", true);
    callMethod("player/eve", "box/0", "computeLater", true);

    cluster.runFor(Duration.ofSeconds(55));
    assertThat(cluster.readWorkerCounter("leasehold.dead.letters")).isZero();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.readWorkerCounter("leasehold.dead.letters")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"give", "take"})
  void overrunsInHooksOfOnePlayerFailNoHookOfAnother(String method) {
    callMethod("service", "box/shared", "mint", false);
    callMethod("service", "box/0", "mint", false);
    for (int attempt = 0; attempt < 3; attempt++) {
      callMethod("player/eve", "box/0", method, true);
    }

    assertThat(callMethod("player/ann", "box/0", "take", false)).contains("exchangeId");
    assertThat(callMethod("player/ann", "box/0", "give", false)).contains("exchangeId");
    assertThat(callMethod("service", "box/shared", "hasReceived", false)).isEqualTo("true");
  }

  @Test
  void refusesLegWhoseSettlementHookHasNoBudget() {
    callMethod("service", "box/shared", "mint", false);
    callMethod("service", "box/0", "mint", false);
    assertThat(callMethod("player/eve", "box/0", "give", true)).contains("exchangeId");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(callMethod("player/eve", "box/0", "give", false)).contains(BUDGET_FAILURE);
    assertThat(cluster.readWorkerCounter("leasehold.dead.letters")).isOne();
  }

  private void overrunOnEachObject(String method) {
    for (int index = 0; index < OBJECT_COUNT; index++) {
      callMethod("service", "box/" + index, "compute", false);
      for (int attempt = 0; attempt < 2; attempt++) {
        callMethod("player/eve", "box/" + index, method, true);
        cluster.runFor(Duration.ofMillis(50));
      }
    }
  }

  /** Returns the result, or the message of a failure. */
  private String callMethod(String subject, String objectId, String method, boolean overruns) {
    byte[] arguments = Boolean.toString(overruns).getBytes(UTF_8);
    var request = new ObjectRequest.Invoke(method, arguments, subject, !subject.equals("service"));
    return switch (cluster.waitFor(cluster.submitRequest(objectId, CallMode.CREATE, request))) {
      case ObjectReply.Success success -> new String(success.result(), UTF_8);
      case ObjectReply.Failure failure -> failure.message();
    };
  }

  private static SimulatedWorld createWorld() {
    ScriptLimits limits = new ScriptLimits(Duration.ofSeconds(60), 128 << 20);
    SimulatedWorld world = new SimulatedWorld(ScriptEngine.createShared(limits, _ -> {}));
    world.addRelease(number -> new Release(number, SOURCES, ScriptEngine.validate(SOURCES)));
    return world;
  }
}
