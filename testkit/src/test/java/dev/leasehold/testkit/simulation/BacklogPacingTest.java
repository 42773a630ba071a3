package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.ShardRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Work that can wait leaves the executor's time and memory to commands. */
class BacklogPacingTest extends ScriptedClusterTestBase {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        tickIntervalMs: 1000,
        tick(ctx) {
          if (!ctx.id.startsWith("box/ticking")) ctx.stopTicks();
        },
        methods: { touch() {} },
      });
      """;
  private static final String ITEM_SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        methods: {
          async createItem(ctx) { await ctx.create("item/sword", {}, { holder: ctx.id }); },
          async give(ctx, to) {
            await ctx.exchange(() => ({ moves: [{ item: "item/sword", from: ctx.id, to }] }));
          },
          touch() {},
        },
      });
      """;
  private static final int TICKING_COUNT = 100;

  BacklogPacingTest() {
    super(Map.of("scripts/box.js", SCRIPT, "scripts/item.js", ITEM_SCRIPT));
  }

  @Test
  void lateTicksCatchUpOnlyWhileCommandsDoNotWait() {
    IntStream.range(0, TICKING_COUNT)
        .forEach(index -> callMethod("box/ticking-" + index, "touch", "{}"));
    cluster.killNode("worker-0");
    cluster.runFor(Duration.ofSeconds(30));
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(3));
    getExecutorThread().setTurnCostNanos(Scheduler.MILLISECOND / 4);

    long initialCount = countTicks();
    for (int burst = 0; burst < 50; burst++) {
      IntStream.range(0, 100).forEach(index -> submitCall("box/" + index % 10, "touch", "{}"));
      cluster.runFor(Duration.ofMillis(100));
    }
    long busyCount = countTicks();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat((busyCount - initialCount) / (5.0 * TICKING_COUNT))
        .as("speed of ticks while commands wait")
        .isBetween(1.0, 1.3);
    assertThat((countTicks() - busyCount) / (5.0 * TICKING_COUNT))
        .as("speed of ticks afterwards")
        .isGreaterThan(1.8);
  }

  @Test
  void itemIsReleasedSoonAfterARareMoveButNotAfterAFrequentOne() {
    callMethod("item/ann", "createItem", "{}");
    cluster.runFor(Duration.ofSeconds(31));
    callMethod("item/bob", "touch", "{}");

    assertThat(callMethod("item/ann", "give", "'item/bob'")).isEqualTo("null");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(listActiveIds()).contains("item/bob").doesNotContain("item/sword");

    assertThat(callMethod("item/bob", "give", "'item/ann'")).isEqualTo("null");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(listActiveIds()).contains("item/sword");
  }

  private long countTicks() {
    return cluster.readWorkerCounter("leasehold.ticks");
  }

  private List<String> listActiveIds() {
    return cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE).stream()
        .map(summary -> summary.header().objectId())
        .toList();
  }
}
