package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Timers of an object whose migration waits for a suspended handler. */
class MigrationTimerTest extends ScriptedClusterTestBase {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ lastPollMs: Date.now(), maxGapMs: 0 }),
        methods: {
          async patrol(ctx) {
            ctx.setTimer("patrol", 10_000, "patrol");
            await ctx.sleep(15_000);
          },
          poll(ctx) {
            ctx.setTimer("poll", 500, "poll");
            ctx.state.maxGapMs = Math.max(ctx.state.maxGapMs, Date.now() - ctx.state.lastPollMs);
            ctx.state.lastPollMs = Date.now();
          },
          start: (ctx) => ["patrol", "poll"].forEach((name) => ctx.setTimer(name, 0, name)),
        },
        queries: { getField: (ctx, name) => ctx.state[name] },
        %s
      });
      """;

  MigrationTimerTest() {
    super(SCRIPT.formatted(""));
  }

  @Test
  void heldTimerDelaysNoTimerOfAnotherMethod() {
    callMethod("box/a", "start", "{}");
    cluster.runFor(Duration.ofSeconds(1));
    deployScript(
        SCRIPT.formatted("stateVersion: 2, migrations: { 2(state) { state.isMigrated = true } }"));
    cluster.runFor(Duration.ofSeconds(40));

    assertThat(callMethod("box/a", "getField", "'isMigrated'")).isEqualTo("true");
    assertThat(Integer.parseInt(callMethod("box/a", "getField", "'maxGapMs'"))).isLessThan(600);
  }
}
