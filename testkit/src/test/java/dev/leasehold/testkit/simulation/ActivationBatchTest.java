package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.shard.state.Command;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A stream of messages to inactive objects does not cost an acquisition and a request for each. */
class ActivationBatchTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        methods: {
          touch() {},
          sendToRange(ctx, { start, count }) {
            for (let index = start; index < start + count; index++) ctx.send(`box/${index}`, "touch");
          },
        },
      });
      """;
  private static final int WORKER_COUNT = 4;
  private static final int ACTIVE_COUNT = 8_192;
  private static final int MESSAGE_COUNT = 600;

  @Test
  void inactiveObjectsShareAcquisitionsAndReachEveryExecutor() {
    try (var world = new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)))) {
      var cluster =
          new SimulatedCluster(
              1,
              world,
              new SimulatedCluster.Options(
                  3,
                  1,
                  WORKER_COUNT,
                  500_000,
                  ExecutorLimits.DEFAULT,
                  _ -> SimulatedCluster.LARGE_HEAP_BYTES,
                  /* checksState= */ false));
      cluster.waitFor(
          cluster.submitCall("box/sender", "sendToRange", formatRange(0, ACTIVE_COUNT)));
      cluster.runFor(Duration.ofSeconds(8));
      List<Command.Acquire> acquisitions = new ArrayList<>();
      cluster.proposalListener =
          (_, entry) -> {
            for (Command command : Command.Entry.CODEC.decode(entry).commands()) {
              if (command instanceof Command.Acquire acquisition) {
                acquisitions.add(acquisition);
              }
            }
          };

      for (int start = ACTIVE_COUNT; start < ACTIVE_COUNT + MESSAGE_COUNT; start += 3) {
        cluster.submitCall("box/sender", "sendToRange", formatRange(start, 3));
        cluster.runFor(Duration.ofNanos(200_000));
      }
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(acquisitions).flatMap(Command.Acquire::objectIds).hasSize(MESSAGE_COUNT);
      assertThat(acquisitions.size()).isLessThan(MESSAGE_COUNT / 5);
      assertThat(new HashSet<>(acquisitions.stream().map(Command.Acquire::registrationId).toList()))
          .hasSize(WORKER_COUNT);
    }
  }

  private static String formatRange(int start, int count) {
    return "{\"start\":%d,\"count\":%d}".formatted(start, count);
  }
}
