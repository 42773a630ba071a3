package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two executors have the capacity for 250 commands a second, each of which calls 100 objects. */
class SurgeTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        methods: {
          touch() {},
          async fanOut(ctx, first) {
            await Promise.all(Array.from({ length: 100 }, (_, index) => ctx.call(`box/${(first + 7 * index) % 1000}`, "touch")));
          },
        },
      });
      """;
  private static final int OBJECT_COUNT = 1000;

  private final LongSummaryStatistics latenciesMillis = new LongSummaryStatistics();

  @Test
  @ExpectedToFail(
      value = "Gateways admit 3 s of work before a queue is reported",
      withExceptions = AssertionError.class)
  void commandsThatAreAdmittedAtTenTimesTheCapacityEndWithinThreeSeconds() {
    try (var world = new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)))) {
      var cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, 1, 2, 500_000, ExecutorLimits.DEFAULT));
      cluster.runFor(Duration.ofSeconds(1));
      for (int index = 0; index < OBJECT_COUNT; index++) {
        cluster.submitCall("box/" + index, "touch", "{}");
      }
      cluster.runFor(Duration.ofSeconds(1));
      cluster.workers.values().forEach(worker -> worker.executorThread.setTurnCostNanos(40_000));

      sendCommands(cluster, 250, Duration.ofMillis(8));
      sendCommands(cluster, 2500, Duration.ofNanos(400_000));
      cluster.runFor(Duration.ofSeconds(4));

      assertThat(latenciesMillis.getMax()).isLessThan(3000);
    }
  }

  private void sendCommands(SimulatedCluster cluster, int commandCount, Duration interval) {
    for (int index = 0; index < commandCount; index++) {
      long startNanos = cluster.scheduler.getNanoTime();
      String arguments = Integer.toString(cluster.random.nextInt(OBJECT_COUNT));
      var _ =
          cluster
              .submitCall("box/" + index % OBJECT_COUNT, "fanOut", arguments)
              .thenAccept(
                  reply -> {
                    if (reply instanceof ObjectReply.Success) {
                      latenciesMillis.accept(
                          (cluster.scheduler.getNanoTime() - startNanos) / Scheduler.MILLISECOND);
                    }
                  });
      cluster.runFor(interval);
    }
  }
}
