package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Ticks yield to commands while the leader's sequencer is behind. */
class TickThrottlingTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        tickIntervalMs: 2000,
        init: () => ({ count: 0 }),
        async tick(ctx) {
          await ctx.call("box/0", "start");
          ctx.state.count++;
        },
        methods: { start() {}, sleep: (ctx) => ctx.sleep(100) },
        queries: { getCount: (ctx) => ctx.state.count },
      });
      """;

  private static final int OBJECT_COUNT = 600;

  private final SimulatedWorld world =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          world,
          new SimulatedCluster.Options(
              3, 1, 1, 500_000, ExecutorLimits.DEFAULT, _ -> 64 << 20, /* checksState= */ false));
  private boolean isSequencerSlow;

  @AfterEach
  void closeWorld() {
    world.close();
  }

  @Test
  void ticksKeepAMinimumRateAndThenCatchUp() {
    callAll("start");
    long startMicros = cluster.getTimeMicros();
    isSequencerSlow = true;
    stallRepeatedly((SimulatedThread) cluster.shards.getFirst().getLeaderHost().getLoop());
    cluster.runFor(Duration.ofSeconds(10));
    List<Long> initialCounts = readCounts();
    cluster.runFor(Duration.ofSeconds(10));
    List<Long> counts = readCounts();
    List<Long> tickCounts =
        IntStream.range(0, OBJECT_COUNT)
            .mapToObj(index -> counts.get(index) - initialCounts.get(index))
            .toList();
    assertThat(Collections.max(tickCounts)).as("most ticks of an object").isLessThanOrEqualTo(3);
    assertThat(Collections.min(tickCounts)).as("fewest ticks of an object").isPositive();

    long sleepStartMicros = cluster.getTimeMicros();
    callAll("sleep");
    assertThat(cluster.getTimeMicros() - sleepStartMicros)
        .as("duration of a sleep")
        .isLessThan(2_000_000);

    isSequencerSlow = false;
    cluster.runFor(Duration.ofSeconds(25));
    long expectedCount = (cluster.getTimeMicros() - startMicros) / 2_000_000;
    assertThat(readCounts())
        .allSatisfy(count -> assertThat(count).isBetween(expectedCount - 1, expectedCount + 1));
  }

  private void stallRepeatedly(SimulatedThread sequencer) {
    sequencer.execute(
        () -> {
          if (isSequencerSlow) {
            sequencer.stallTask(70 * Scheduler.MILLISECOND);
            stallRepeatedly(sequencer);
          }
        });
  }

  private List<Long> readCounts() {
    return callAll("getCount").stream()
        .map(reply -> Long.parseLong(new String(((ObjectReply.Success) reply).result(), UTF_8)))
        .toList();
  }

  private List<ObjectReply> callAll(String method) {
    return IntStream.range(0, OBJECT_COUNT)
        .mapToObj(index -> cluster.submitCall("box/" + index, method, "{}"))
        .toList()
        .stream()
        .map(cluster::waitFor)
        .toList();
  }
}
