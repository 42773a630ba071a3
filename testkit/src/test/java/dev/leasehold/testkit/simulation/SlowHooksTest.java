package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.script.ScriptLimits;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each run of the hook stays far below the CPU limit, and all legs together far exceed it. */
class SlowHooksTest {
  /** The hooks get 1 s, and at most 2.25 s for warm-up. */
  private static final Duration MAX_EXCHANGE_CPU_TIME = Duration.ofSeconds(7);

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
              deposit(ctx, { amount, legCount }) {
                ctx.balances.mint("gold", amount * legCount);
                const transfer = { currency: "gold", amount, from: ctx.id, to: "vault/a" };
                return ctx.exchange(() => ({ transfers: Array(legCount).fill(transfer) })).then(() => {});
              },
              pay(ctx, legCount) {
                ctx.balances.mint("gold", legCount);
                const transfer = { currency: "gold", amount: 1, from: ctx.id, to: "box/b" };
                return ctx.exchange(() => ({ transfers: Array(legCount).fill(transfer) })).then(() => {});
              },
            },
          });
          """,
          "scripts/vault.js",
          """
          import { defineObject } from "leasehold";
          export default defineObject({
            init: () => ({ total: 0 }),
            canReceive: (ctx, leg) => ctx.state.total + leg.amount <= 50_000,
            onReceived(ctx, leg) {
              let sum = 0;
              for (let index = 0; index < 50_000; index++) sum += Math.sin(index);
              if (sum !== 0) ctx.state.total += leg.amount;
            },
            methods: { getTotal: (ctx) => ctx.state.total },
          });
          """);

  @Test
  void capacityStaysStrictAfterProvisionalRunsExceedTheLimit() {
    ScriptLimits limits = new ScriptLimits(Duration.ofMillis(250), 2L << 30);
    try (var world = new SimulatedWorld(ScriptEngine.createShared(limits, _ -> {}))) {
      SimulatedCluster cluster = startCluster(world);
      cluster.waitFor(cluster.submitCall("vault/a", "getTotal", "{}"));

      assertThat(depositGold(cluster, 1, 10_000)).contains("hooks for one exchange");

      assertThat(depositGold(cluster, 30_000, 1)).isEqualTo("ok");
      assertThat(depositGold(cluster, 30_000, 1)).contains("returned false");
    }
  }

  @Test
  void hooksOfOneExchangeShareACpuLimit() {
    ScriptLimits limits = new ScriptLimits(Duration.ofMillis(250), 2L << 30);
    try (var world = new SimulatedWorld(ScriptEngine.createShared(limits, _ -> {}))) {
      SimulatedCluster cluster = startCluster(world);
      assertThat(cluster.waitFor(cluster.submitCall("box/b", "pay", "3")))
          .isInstanceOf(ObjectReply.Success.class);

      // Without the limit, 10,000 legs can take minutes, so the count grows until one result is
      // decisive.
      ThreadMXBean threads = ManagementFactory.getThreadMXBean();
      ObjectReply reply;
      long cpuNanos;
      int legCount = 10;
      do {
        legCount = Math.min(4 * legCount, 10_000);
        long startNanos = threads.getCurrentThreadCpuTime();
        reply = cluster.waitFor(cluster.submitCall("box/a", "pay", Integer.toString(legCount)));
        cpuNanos = threads.getCurrentThreadCpuTime() - startNanos;
      } while (reply instanceof ObjectReply.Success
          && legCount < 10_000
          && cpuNanos < MAX_EXCHANGE_CPU_TIME.toNanos());

      assertThat(reply)
          .isInstanceOfSatisfying(
              ObjectReply.Failure.class,
              failure -> assertThat(failure.message()).contains("hooks for one exchange"));
    }
  }

  @Test
  void pendingHooksOfAnEarlierExchangeDoNotRunProvisionally() {
    Map<String, String> sources =
        Map.of(
            "leasehold.json",
            "{\"mutableModules\": [\"scripts/lib/counter.js\"]}",
            "scripts/lib/counter.js",
            "export const counter = { runCount: 0 };",
            "scripts/box.js",
            """
            import { defineObject } from "leasehold";
            import { counter } from "./lib/counter.js";
            export default defineObject({
              init: () => ({ givenCount: 0 }),
              canReceive: (ctx) => ctx.state.givenCount === 100,
              onGiven(ctx) {
                counter.runCount++;
                if (ctx.state.givenCount++ === 0) ctx.setTimer("craft", 0, "craft");
              },
              methods: {
                async pay(ctx) {
                  ctx.balances.mint("gold", 100);
                  const transfer = { currency: "gold", amount: 1, from: ctx.id, to: "bank/a" };
                  await ctx.exchange(() => ({ transfers: Array(100).fill(transfer) }));
                },
                craft: (ctx) => ctx.create("bank/item", {}, { holder: ctx.id }),
                getCounts: (ctx) => [counter.runCount, ctx.inventory.size],
              },
            });
            """,
            "scripts/bank.js",
            """
            import { defineObject } from "leasehold";
            export default defineObject({ methods: { touch() {} } });
            """);
    try (var world = new SimulatedWorld(List.of(sources))) {
      var cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      cluster.waitFor(cluster.submitCall("bank/a", "touch", "{}"));
      cluster.workers.get("worker-0").executorThread.setTurnCostNanos(Scheduler.MILLISECOND);
      cluster.waitFor(cluster.submitCall("box/a", "pay", "{}"));
      cluster.waitUntilIdle();

      var counts =
          (ObjectReply.Success) cluster.waitFor(cluster.submitCall("box/a", "getCounts", "{}"));
      // Provisional runs would count toward the creation's CPU limit.
      assertThat(counts.result()).asString().isEqualTo("[100,1]");
    }
  }

  private static SimulatedCluster startCluster(SimulatedWorld world) {
    world.addRelease(number -> new Release(number, SOURCES, ScriptEngine.validate(SOURCES)));
    return new SimulatedCluster(
        1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
  }

  private static String depositGold(SimulatedCluster cluster, int amount, int legCount) {
    String arguments = "{\"amount\":%d,\"legCount\":%d}".formatted(amount, legCount);
    ObjectReply reply = cluster.waitFor(cluster.submitCall("box/a", "deposit", arguments));
    return reply instanceof ObjectReply.Failure failure ? failure.message() : "ok";
  }
}
