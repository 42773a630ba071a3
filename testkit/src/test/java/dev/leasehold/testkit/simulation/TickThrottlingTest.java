package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.Collectors;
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
  private SimulatedCluster cluster = startCluster(1);
  private boolean isSequencerSlow;

  @AfterEach
  void closeWorld() {
    world.close();
  }

  @Test
  void ticksKeepAMinimumRateAndThenCatchUp() {
    callAll("start");
    long startMicros = cluster.getTimeMicros();
    slowDownSequencer(0);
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

  @Test
  void probeAfterTwoFailoversNeedsNoCredit() {
    callAll("start");
    List<String> victims = List.of("worker-1", "worker-2");
    victims.forEach(cluster::startNode);
    cluster.runFor(Duration.ofMillis(300));
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", victims.getFirst()));
    slowDownSequencer(0);
    cluster.runFor(Duration.ofSeconds(6));
    cluster.killNode(victims.getFirst());
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", victims.getLast()));
    cluster.killNode(victims.getLast());
    long startMicros = cluster.getTimeMicros();

    assertThat(cluster.waitFor(cluster.submitCall("box/1", "start", "{}")))
        .isInstanceOf(ObjectReply.Success.class);

    assertThat(cluster.getTimeMicros() - startMicros).as("duration of call").isLessThan(3_000_000);
  }

  @Test
  void moveNeedsNoCredit() {
    callAll("start");
    cluster.startNode("worker-1");
    slowDownSequencer(0);
    cluster.runFor(Duration.ofSeconds(4));
    long startMicros = cluster.getTimeMicros();

    for (String workerName : List.of("worker-0", "worker-1", "worker-0")) {
      cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", workerName));
    }

    assertThat(cluster.getTimeMicros() - startMicros).as("duration of moves").isLessThan(3_000_000);
  }

  @Test
  void shardWithoutCreditStopsNoTickOfAnother() {
    cluster = startCluster(2);
    callAll("start");
    slowDownSequencer(1 - ShardMap.createUniform(2, false).getShardId("box/0"));
    cluster.runFor(Duration.ofSeconds(15));
    List<Long> initialCounts = readCounts();
    cluster.runFor(Duration.ofSeconds(10));
    List<Long> counts = readCounts();

    Map<Boolean, LongSummaryStatistics> ticksByHealth =
        IntStream.range(0, OBJECT_COUNT)
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    index ->
                        ShardMap.createUniform(2, false).getShardId("box/" + index)
                            == ShardMap.createUniform(2, false).getShardId("box/0"),
                    Collectors.summarizingLong(
                        index -> counts.get(index) - initialCounts.get(index))));
    assertThat(ticksByHealth.get(false).getAverage()).as("ticks of the slow shard").isLessThan(3);
    assertThat(ticksByHealth.get(true).getMin())
        .as("ticks of the other shard")
        .isGreaterThanOrEqualTo(5);
  }

  @Test
  void slowSyncsStopNoTicks() {
    callAll("start");
    cluster.shards.getFirst().addCommitDelay(800 * Scheduler.MILLISECOND);
    cluster.runFor(Duration.ofSeconds(20));
    long initialCount = readCounts().stream().mapToLong(Long::longValue).sum();
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(readCounts().stream().mapToLong(Long::longValue).sum() - initialCount)
        .as("ticks in 10 s")
        .isGreaterThanOrEqualTo(5 * OBJECT_COUNT);
  }

  private SimulatedCluster startCluster(int shardCount) {
    return new SimulatedCluster(
        1,
        world,
        new SimulatedCluster.Options(
            3,
            shardCount,
            1,
            500_000,
            ExecutorLimits.DEFAULT,
            _ -> 64 << 20,
            /* checksState= */ false));
  }

  private void slowDownSequencer(int shardId) {
    isSequencerSlow = true;
    stallRepeatedly((SimulatedThread) cluster.shards.get(shardId).getLeaderHost().getLoop());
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
