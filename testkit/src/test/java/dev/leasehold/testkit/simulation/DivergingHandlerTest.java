package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Handlers that cannot be replayed, because they have stored the data of a mutable module. */
class DivergingHandlerTest extends ScriptedClusterTestBase {
  private static final int OBJECT_COUNT = 200;

  DivergingHandlerTest() {
    super(
        Map.of(
            "leasehold.json",
            "{\"mutableModules\": [\"scripts/lib/counter.js\"]}",
            "scripts/lib/counter.js",
            "let count = 0; export const takeNumber = () => ++count;",
            "scripts/box.js",
            """
            import { defineObject } from "leasehold";
            import { takeNumber } from "./lib/counter.js";
            export default defineObject({
              init: () => ({}),
              methods: { async run(ctx) { ctx.state.number = takeNumber(); await ctx.sleep(8000); },
                async wait(ctx) { ctx.state.text = "x".repeat(20_000); ctx.state.number = takeNumber(); await ctx.sleep(600_000); } },
            });
            """));
  }

  @Test
  void finishOnTheirFirstOwner() {
    assertHandlersFinish(() -> {});
  }

  @Test
  void finishWhenAWorkerIsAdded() {
    assertHandlersFinish(() -> cluster.startNode("worker-1"));
  }

  @Test
  void areCopiedEverMoreRarely() {
    IntStream.range(0, OBJECT_COUNT).forEach(index -> submitCall("box/" + index, "wait", "{}"));
    cluster.runFor(Duration.ofSeconds(5));
    long initialBytes = cluster.network.getSentBytes();
    cluster.startNode("worker-1");

    cluster.runFor(Duration.ofSeconds(60));

    assertThat((cluster.network.getSentBytes() - initialBytes) / (OBJECT_COUNT * 20_000.0))
        .as("copies of each object")
        .isBetween(0.5, 4.0);
  }

  private void assertHandlersFinish(Runnable actionDuringSleep) {
    var replies =
        IntStream.range(0, OBJECT_COUNT)
            .mapToObj(index -> submitCall("box/" + index, "run", "{}"))
            .toList();
    cluster.runFor(Duration.ofSeconds(1));
    actionDuringSleep.run();
    assertThat(replies).map(this::awaitOutcome).containsOnly("null");
  }
}
