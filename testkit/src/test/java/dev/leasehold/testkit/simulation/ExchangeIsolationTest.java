package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an exchange must not do to other exchanges, to calls, and to the runtime's objects. */
class ExchangeIsolationTest extends ScriptedClusterTestBase {
  ExchangeIsolationTest() {
    super(
        Map.of(
            "scripts/box.js",
            """
            import { defineObject } from "leasehold";
            export default defineObject({
              methods: {
                mint: (ctx, currency) => void ctx.balances.mint(currency, 1),
                create: (ctx, { item, holder }) => ctx.create(item, {}, { holder }),
                runPlan: (ctx, plan) => ctx.exchange(() => plan).then(() => "applied", (error) => error.reason),
                async lockRepeatedly(ctx, item) {
                  const requires = [{ item, holder: "box/a", version: await ctx.call(item, "getVersion") }];
                  const endMillis = Date.now() + 200;
                  const runLoop = async () => {
                    while (Date.now() < endMillis) await ctx.exchange(() => ({ requires }));
                  };
                  await Promise.all(Array.from({ length: 8 }, runLoop));
                },
              },
            });
            """,
            "scripts/gem.js",
            """
            import { defineObject } from "leasehold";
            export default defineObject({
              tickIntervalMs: 20,
              tick() {},
              methods: { getVersion: (ctx) => ctx.version, getTick: (ctx) => ctx.tickNumber },
            });
            """));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'creates':[{'item':'leasehold-feed/ledger','holder':'box/a'}]}",
        "{'creates':[{'item':'box/new','holder':'leasehold-feed/ledger'}]}",
        "{'transfers':[{'currency':'gold','amount':1,'from':'box/a','to':'leasehold-feed/ledger'}]}"
      })
  void refusesLegWithRuntimeObject(String plan) {
    callMethod("box/a", "mint", "'gold'");

    assertThat(callMethod("box/a", "runPlan", plan)).isEqualTo("'invalid_move'");
  }

  @Test
  void itemRunsCallsAndTicksBetweenLocks() {
    callMethod("box/a", "create", "{'item':'gem/1','holder':'box/a'}");
    var locks = submitCall("box/a", "lockRepeatedly", "'gem/1'");
    cluster.runFor(Duration.ofMillis(140));

    String tickNumber = callMethod("gem/1", "getTick", "{}");

    assertThat(locks).isNotDone();
    assertThat(Integer.parseInt(tickNumber)).isGreaterThanOrEqualTo(5);
  }
}
