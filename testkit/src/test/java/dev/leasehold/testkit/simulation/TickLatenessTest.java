package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.worker.executor.ExecutorLimits;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The lateness histogram of ticks that do not start. */
class TickLatenessTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        async tick(ctx) { if (ctx.state.isBlocked) await ctx.sleep(25_000); },
        methods: { setBlocked(ctx, isBlocked) { ctx.state.isBlocked = isBlocked; } },
      });
      """;

  @Test
  void countsEachTickThatDoesNotStartAsLate() {
    try (var world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      var cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 1, 500_000, ExecutorLimits.DEFAULT));
      cluster.waitFor(cluster.submitCall("orc/1", "setBlocked", "false"));
      MeterRegistry meters = cluster.workerMeters;
      Timer lateness = meters.get("leasehold.tick.lateness").timer();
      FunctionCounter ticks = meters.get("leasehold.ticks").functionCounter();
      cluster.runFor(Duration.ofSeconds(10));
      assertThat(lateness.count()).isPositive().isEqualTo((long) ticks.count());

      cluster.waitFor(cluster.submitCall("orc/1", "setBlocked", "true"));
      cluster.runFor(Duration.ofSeconds(22));

      assertThat(lateness.count() - (long) ticks.count()).isBetween(8L, 10L);
      assertThat(lateness.max(TimeUnit.SECONDS)).isGreaterThan(15);
    }
  }
}
