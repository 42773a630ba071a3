package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Long chains across three shards, of which one commits slowly for some seconds. */
class SlowLeaderTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        methods: {
          relay: (ctx, ids) => (ids.length === 0 ? null : ctx.call(ids[0], "relay", ids.slice(1))),
        },
      });
      """;
  private static final int OBJECT_COUNT = 300;
  private static final int CALLS_PER_CHAIN = 5;
  private static final int COMMANDS_PER_SECOND = 200;
  private static final long USUAL_COMMIT_NANOS = 40 * Scheduler.MILLISECOND;

  private final SimulatedWorld world =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          world,
          new SimulatedCluster.Options(
              3, 3, 1, 2_000_000, ExecutorLimits.DEFAULT, _ -> 64 << 20, /* checksState= */ false));
  private final SplittableRandom random = new SplittableRandom(1);
  private int refusalCount;
  private int answerCount;
  private long maxLatencyMicros;

  @AfterEach
  void closeWorld() {
    world.close();
  }

  @ParameterizedTest
  @CsvSource({"150, false", "150, true", "400, true"})
  void slowCommitsOfOneShardRefuseNoCommandAndEndWithoutABacklog(
      int stepMillis, boolean hasExecutorPauses) {
    if (hasExecutorPauses) {
      pauseExecutorRepeatedly();
    }
    cluster.shards.forEach(shard -> shard.addCommitDelay(USUAL_COMMIT_NANOS));
    offerCommands(3);
    long usualMicros = maxLatencyMicros;

    for (int step = 0; step < 3; step++) {
      cluster.shards.getFirst().addCommitDelay(stepMillis * Scheduler.MILLISECOND);
      offerCommands(1);
    }
    offerCommands(3);
    cluster.shards.getFirst().addCommitDelay(-3L * stepMillis * Scheduler.MILLISECOND);
    offerCommands(3);
    answerCount = 0;
    maxLatencyMicros = 0;
    offerCommands(2);

    assertThat(maxLatencyMicros).as("latency after the fault").isLessThan(2 * usualMicros);
    assertThat(answerCount).as("answers in 2 s").isGreaterThan(2 * COMMANDS_PER_SECOND * 9 / 10);
    assertThat(refusalCount).as("refusals").isZero();
  }

  /** As on a host that withholds the processor, inputs are often late, but no queue persists. */
  private void pauseExecutorRepeatedly() {
    SimulatedThread thread = cluster.workers.get("worker-0").executorThread;
    long[] dueMicros = {cluster.getTimeMicros()};
    thread.setClockListener(
        () -> {
          if (cluster.getTimeMicros() >= dueMicros[0] && isInTurn()) {
            dueMicros[0] = cluster.getTimeMicros() + 300_000;
            thread.stallTask(120 * Scheduler.MILLISECOND);
          }
        });
  }

  private static boolean isInTurn() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("runNextInput")));
  }

  private void offerCommands(int seconds) {
    for (int count = 0; count < seconds * COMMANDS_PER_SECOND; count++) {
      String targets =
          random
              .ints(CALLS_PER_CHAIN, 0, OBJECT_COUNT)
              .mapToObj(index -> "\"box/" + index + '"')
              .collect(Collectors.joining(",", "[", "]"));
      sendAttempt("box/" + random.nextInt(OBJECT_COUNT), targets, cluster.getTimeMicros(), 0);
      cluster.runFor(Duration.ofSeconds(1).dividedBy(COMMANDS_PER_SECOND));
    }
  }

  /** Retries with the backoff of the client libraries. */
  private void sendAttempt(String objectId, String targets, long dueMicros, int retryCount) {
    cluster
        .submitCall(objectId, "relay", targets)
        .thenAccept(
            reply -> {
              if (reply instanceof ObjectReply.Success) {
                answerCount++;
                maxLatencyMicros = Math.max(maxLatencyMicros, cluster.getTimeMicros() - dueMicros);
                return;
              }
              refusalCount++;
              long maxNanos = Math.min(2000, 50 << Math.min(retryCount, 6)) * Scheduler.MILLISECOND;
              cluster.scheduler.schedule(
                  random.nextLong(maxNanos / 2, maxNanos),
                  () -> sendAttempt(objectId, targets, dueMicros, retryCount + 1));
            });
  }
}
