package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large object's successor keeps a copy of it while clients write, and while nodes fail. */
class StandbyTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ count: 0, entries: [], wakeCount: 0 }),
        tick() {},
        methods: {
          fill(ctx, { length }) { ctx.state.text = "x".repeat(length); },
          append(ctx, { length }) {
            ctx.state.entries.push({ number: ++ctx.state.count });
            ctx.state.padding = String(ctx.state.count).padEnd(length);
            return ctx.state.count;
          },
          async sleep(ctx, { millis }) {
            const entry = ctx.state.entries.at(-1);
            console.log("began");
            await ctx.sleep(millis);
            console.log("woke");
            return [++ctx.state.wakeCount, entry.number];
          },
        },
        queries: { isConsistent: ({ state }) => state.entries.every((entry, index) => entry.number === index + 1) },
      });
      """;
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private static final String OBJECT_ID = "box/1";
  private static final int STATE_BYTES = 1_200_000;
  private static final Duration PREPARATION_TIME = Duration.ofSeconds(5);

  private SimulatedCluster cluster;
  private final List<Long> counts = new ArrayList<>();
  private boolean isWriting;
  private boolean hasOpenCall;

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void failoverReadsOnlyTheTail() {
    startCluster(1, STATE_BYTES, 10);
    // Longer than a copy is kept without an update.
    cluster.runFor(Duration.ofSeconds(10));
    CompletableFuture<ObjectReply> sleeper = submitCall("sleep", "{\"millis\":4000}");
    int sleepCount = counts.size();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(findStandbys()).hasSize(1);

    String standby = findStandbys().getFirst();
    assertThat(measureFailoverBytes()).as("bytes of the failover").isLessThan(100_000);
    assertThat(findOwner()).isEqualTo(standby);

    assertThat(awaitResult(sleeper)).matches("\\[1,(%d|%d)]".formatted(sleepCount, sleepCount + 1));
    assertEveryWriteRanOnce();
    assertThat(cluster.getScriptLog()).as("output of the handler and its replays").hasSize(2);
  }

  @Test
  void keepsTheCopyOfAnUnchangedObjectWithoutReadingItAgain() {
    startCluster(1, STATE_BYTES, 10);
    assertEveryWriteRanOnce();
    cluster.runFor(PREPARATION_TIME);

    long sentBytes = cluster.network.getSentBytes();
    cluster.runFor(Duration.ofSeconds(12));

    assertThat(findStandbys()).hasSize(1);
    assertThat(cluster.network.getSentBytes() - sentBytes).isLessThan(STATE_BYTES / 2);
  }

  @Test
  void replacesAStandbyWhoseWorkerHasDied() {
    startCluster(1, STATE_BYTES, 10);
    cluster.runFor(PREPARATION_TIME);
    cluster.killNode(findStandbys().getFirst());
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(measureFailoverBytes()).isLessThan(100_000);
    assertEveryWriteRanOnce();
  }

  @Test
  void waitsAfterASecondStandbyHasDied() {
    startCluster(1, STATE_BYTES, 10);
    assertEveryWriteRanOnce();
    for (int count = 0; count < 2; count++) {
      cluster.runFor(PREPARATION_TIME);
      cluster.killNode(findStandbys().getFirst());
    }

    cluster.runFor(Duration.ofSeconds(25));
    assertThat(findStandbys()).isEmpty();
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(findStandbys()).hasSize(1);
  }

  @Test
  void keepsNoCopyThatWouldTakeAQuarterOfTheHeap() {
    startCluster(1, 9_000_000, 10);
    cluster.runFor(PREPARATION_TIME);
    assertThat(findStandbys()).isEmpty();

    assertThat(measureFailoverBytes()).isGreaterThan(9_000_000);
    assertEveryWriteRanOnce();
  }

  @Test
  void keepsNoCopyOfASmallObject() {
    startCluster(1, 200_000, 10);
    cluster.runFor(PREPARATION_TIME);

    assertThat(findStandbys()).isEmpty();
  }

  @Test
  void dropsTheCopyOfAnObjectThatHasShrunk() {
    startCluster(1, STATE_BYTES, 10);
    cluster.runFor(PREPARATION_TIME);
    assertThat(findStandbys()).hasSize(1);

    awaitResult(submitCall("fill", "{\"length\":1}"));
    cluster.runFor(Duration.ofSeconds(7));

    assertThat(findStandbys()).isEmpty();
  }

  /** The writes are so large that snapshots keep cutting the log. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void losesAndRepeatsNothingUnderFaults(int seed) {
    var random = new SplittableRandom(seed);
    startCluster(seed, STATE_BYTES, 8_000);
    int standbyCount = 0;
    for (int round = 1; round <= 6; round++) {
      CompletableFuture<ObjectReply> sleeper = submitCall("sleep", "{\"millis\":5500}");
      cluster.runFor(PREPARATION_TIME.plusMillis(random.nextInt(400)));
      List<String> standbys = findStandbys();
      standbyCount += standbys.size();
      List<String> victims = new ArrayList<>(List.of(findOwner()));
      if (random.nextInt(3) == 0) {
        victims.addAll(standbys);
      }
      injectFault(victims.stream().distinct().toList(), random);

      assertThat(awaitResult(sleeper)).startsWith("[" + round + ",");
    }

    assertEveryWriteRanOnce();
    assertThat(standbyCount).as("rounds with a standby").isGreaterThan(3);
  }

  /** A short pause makes its victim a suspect that recovers, and a long one expires it. */
  private void injectFault(List<String> victims, SplittableRandom random) {
    boolean isKill = random.nextBoolean();
    for (String victim : victims) {
      if (isKill) {
        cluster.killNode(victim);
      } else {
        cluster.pauseNode(victim);
      }
      cluster.runFor(Duration.ofMillis(random.nextInt(300)));
    }
    if (random.nextInt(3) == 0) {
      cluster.shards.getFirst().deposeLeader(1);
    }
    cluster.runFor(Duration.ofMillis(random.nextInt(400, 1_400)));
    victims.forEach(isKill ? cluster::startNode : cluster::resumeNode);
  }

  private void startCluster(long seed, int stateBytes, int writeBytes) {
    cluster =
        new SimulatedCluster(
            seed,
            WORLD,
            new SimulatedCluster.Options(
                3,
                1,
                5,
                500_000,
                ExecutorLimits.DEFAULT,
                _ -> SimulatedCluster.LARGE_HEAP_BYTES,
                /* checksState= */ false));
    // Its gateway takes the calls, so it must never be a victim.
    cluster.waitFor(cluster.drainWorker("worker-0"));
    awaitResult(submitCall("fill", "{\"length\":" + stateBytes + "}"));
    isWriting = true;
    submitWrite("{\"length\":" + writeBytes + "}");
    cluster.runUntil("a write has ended", () -> !counts.isEmpty());
  }

  /** Kills the owner, and returns the traffic until its successor has run a call. */
  private long measureFailoverBytes() {
    long sentBytes = cluster.network.getSentBytes();
    int writeCount = counts.size();
    cluster.killNode(findOwner());
    cluster.runUntil("writes resume", () -> counts.size() > writeCount + 2);
    return cluster.network.getSentBytes() - sentBytes;
  }

  /** Writes again 20 ms after each reply. */
  private void submitWrite(String arguments) {
    hasOpenCall = isWriting;
    if (isWriting) {
      submitCall("append", arguments)
          .thenAccept(
              reply -> {
                counts.add(
                    reply instanceof ObjectReply.Success success
                        ? Long.parseLong(new String(success.result(), UTF_8))
                        : -1);
                cluster.scheduler.schedule(
                    20 * Scheduler.MILLISECOND, () -> submitWrite(arguments));
              });
    }
  }

  private void assertEveryWriteRanOnce() {
    isWriting = false;
    cluster.runUntil("the last write has ended", () -> !hasOpenCall);
    assertThat(counts).isEqualTo(LongStream.rangeClosed(1, counts.size()).boxed().toList());
    assertThat(awaitResult(submitCall("isConsistent", "{}"))).isEqualTo("true");
  }

  /** Lists the running workers, besides the owner, that hold any object's state. */
  private List<String> findStandbys() {
    String owner = findOwner();
    return cluster.workers.keySet().stream()
        .filter(name -> !name.equals(owner) && !cluster.getProcess(name).isKilled())
        .filter(name -> cluster.workers.get(name).memory.getEstimatedBytes() > 0)
        .toList();
  }

  private String findOwner() {
    return cluster.listObjects(ShardRequest.ObjectFilter.ALL).getFirst().workerName();
  }

  private CompletableFuture<ObjectReply> submitCall(String method, String arguments) {
    return cluster.submitCall(OBJECT_ID, method, arguments);
  }

  private String awaitResult(CompletableFuture<ObjectReply> pending) {
    ObjectReply reply = cluster.waitFor(pending);
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return new String(((ObjectReply.Success) reply).result(), UTF_8);
  }
}
