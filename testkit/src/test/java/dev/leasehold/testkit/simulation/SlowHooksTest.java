package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each run of the hook stays far below the CPU limit, and all legs together far exceed it. */
class SlowHooksTest {
  private static final Map<String, String> SOURCES =
      Map.of(
          "scripts/box.js",
          """
          import { defineObject } from "leasehold";
          export default defineObject({
            canReceive() {
              let sum = 0;
              for (let index = 0; index < 50_000; index++) sum += Math.sin(index);
              return sum !== 0;
            },
            methods: {
              pay(ctx, legCount) {
                ctx.balances.mint("gold", legCount);
                const transfer = { currency: "gold", amount: 1, from: ctx.id, to: "box/b" };
                return ctx.exchange(() => ({ transfers: Array(legCount).fill(transfer) })).then(() => {});
              },
            },
          });
          """);

  @Test
  void hooksOfOneExchangeShareACpuLimit() {
    ScriptLimits limits = new ScriptLimits(Duration.ofMillis(250), 2L << 30);
    try (var world = new SimulatedWorld(ScriptEngine.createShared(limits, _ -> {}))) {
      world.addRelease(number -> new Release(number, SOURCES, ScriptEngine.validate(SOURCES)));
      var cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      assertThat(cluster.waitFor(cluster.submitCall("box/b", "pay", "3")))
          .isInstanceOf(ObjectReply.Success.class);

      assertThat(cluster.waitFor(cluster.submitCall("box/a", "pay", "10000")))
          .isInstanceOfSatisfying(
              ObjectReply.Failure.class,
              failure -> assertThat(failure.message()).contains("hooks for one exchange"));
    }
  }
}
