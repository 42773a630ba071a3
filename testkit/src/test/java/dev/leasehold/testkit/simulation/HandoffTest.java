package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An object moves while clients write to it, and while its workers and its leader fail. */
class HandoffTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ count: 0, entries: [], wakeCount: 0 }),
        methods: {
          fill(ctx, { length }) { ctx.state.text = "x".repeat(length); },
          append(ctx) {
            ctx.state.entries.push({ number: ++ctx.state.count });
            return ctx.state.count;
          },
          overwrite(ctx) {
            ctx.state.padding = String(++ctx.state.count).padEnd(3000);
            return ctx.state.count;
          },
          async sleep(ctx, { millis }) {
            const entry = ctx.state.entries.at(-1);
            const firstCount = ctx.state.count;
            console.log("began");
            ctx.emit("began", {});
            await ctx.sleep(millis);
            ctx.state.wakeCount++;
            return firstCount === (entry?.number ?? 0);
          },
          beginSleep(ctx) { ctx.send(ctx.id, "sleep", { millis: 600000 }); },
        },
        queries: { isConsistent: ({ state }) => state.entries.every((entry, index) => entry.number === index + 1) },
      });
      """;
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private static final String OBJECT_ID = "box/1";
  private static final String SOURCE = "worker-1";
  private static final String DESTINATION = "worker-2";
  private static final long LATENCY_NANOS = 500_000;
  private static final int LARGE_BYTES = 3_000_000;

  enum Fault {
    KILL_SOURCE,
    KILL_DESTINATION,
    PAUSE_SOURCE,
    PAUSE_DESTINATION,
    CHANGE_LEADER,
    KILL_LEADER_AND_SOURCE
  }

  private SimulatedCluster cluster = createCluster(1);
  private final List<Long> counts = new ArrayList<>();
  private long maxLatencyMicros;
  private boolean isWriting;
  private boolean hasOpenCall;

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  private static SimulatedCluster createCluster(long seed) {
    return new SimulatedCluster(
        seed,
        WORLD,
        new SimulatedCluster.Options(
            3,
            1,
            3,
            LATENCY_NANOS,
            ExecutorLimits.DEFAULT,
            _ -> SimulatedCluster.LARGE_HEAP_BYTES,
            /* checksState= */ true));
  }

  @Test
  void readsOnlyTheTailOfALargeLog() {
    createObject(LARGE_BYTES);
    CompletableFuture<ObjectReply> sleeper = submitCall("sleep", "{\"millis\":3000}");
    startWrites("append");
    CompletableFuture<ShardResponse> move = requestMove(DESTINATION);
    while (SOURCE.equals(findOwner())) {
      assertThat(move).isNotDone();
    }
    long sentBytes = cluster.network.getSentBytes();
    int writeCount = counts.size();
    cluster.runUntil("the destination has run a call", () -> counts.size() > writeCount + 1);

    assertThat(cluster.network.getSentBytes() - sentBytes)
        .as("bytes in the pause")
        .isLessThan(30_000);
    assertThat(cluster.waitFor(move)).isInstanceOf(ShardResponse.Done.class);
    assertThat(awaitResult(sleeper)).isEqualTo("true");
    assertEveryWriteRanOnce();
    assertThat(cluster.getScriptLog()).as("output of the handler and its replays").hasSize(1);
  }

  @Test
  void replaysSuspendedHandlersWhileTheSourceRuns() {
    createObject(10);
    for (int index = 0; index < 200; index++) {
      awaitResult(submitCall("beginSleep", "{}"));
    }
    cluster.runFor(Duration.ofMillis(100));
    // The replay of 400 entries then takes 400 ms.
    cluster.workers.get(DESTINATION).executorThread.setTurnCostNanos(Scheduler.MILLISECOND);
    startWrites("append");
    long startMicros = cluster.getTimeMicros();

    assertThat(cluster.waitFor(requestMove(DESTINATION))).isInstanceOf(ShardResponse.Done.class);

    assertThat(cluster.getTimeMicros() - startMicros).as("preparation").isGreaterThan(400_000);
    assertEveryWriteRanOnce();
    assertThat(maxLatencyMicros).as("longest call").isLessThan(250_000);
  }

  @Test
  void readsTheLogAgainIfASnapshotHasCutIt() {
    createObject(10);
    startWrites("overwrite");
    for (int index = 0; index < 20; index++) {
      cluster.waitFor(requestMove(index % 2 == 0 ? DESTINATION : SOURCE));
    }

    assertEveryWriteRanOnce();
  }

  static Stream<Arguments> listFaults() {
    return Stream.of(Fault.values())
        .flatMap(fault -> IntStream.of(10, 100_000).mapToObj(bytes -> Arguments.of(fault, bytes)));
  }

  /** The interval is below one message's latency, so each step of the handoff is interrupted. */
  @ParameterizedTest
  @MethodSource("listFaults")
  void survivesFaultAtEachStep(Fault fault, int stateBytes) {
    boolean hasMovedBeforeFault = false;
    for (int step = 0; !hasMovedBeforeFault; step++) {
      cluster = createCluster(step);
      counts.clear();
      createObject(stateBytes);
      CompletableFuture<ObjectReply> sleeper = submitCall("sleep", "{\"millis\":200}");
      startWrites("append");
      CompletableFuture<ShardResponse> move = requestMove(DESTINATION);
      cluster.scheduler.runFor(step * LATENCY_NANOS / 2);
      hasMovedBeforeFault = move.isDone();

      injectFault(fault);

      assertThat(awaitResult(sleeper)).as("step %d", step).isEqualTo("true");
      int writeCount = counts.size();
      cluster.runUntil("writes resume", () -> counts.size() > writeCount + 2);
      assertEveryWriteRanOnce();
    }
  }

  @Test
  void movesSleepingAndLargeObjectsToANewWorker() {
    for (int index = 0; index < 60; index++) {
      String objectId = "box/" + index;
      awaitResult(
          index % 2 == 0
              ? cluster.submitCall(objectId, "beginSleep", "{}")
              : cluster.submitCall(objectId, "fill", "{\"length\":300000}"));
    }
    cluster.startNode("worker-3");
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE))
        .hasSize(60)
        .filteredOn(object -> "worker-3".equals(object.workerName()))
        .hasSizeBetween(11, 19);
  }

  @Test
  void drainKeepsTheObjectRunningUntilItsCopyIsReady() {
    createObject(LARGE_BYTES);
    // The copy arrives only once a store node answers these workers again.
    List<SimulatedNetwork.Direction> reads = new ArrayList<>();
    for (String store : cluster.storeNames) {
      for (String worker : List.of("worker-0", DESTINATION)) {
        if (!store.equals(cluster.shards.getFirst().findLeaderName())) {
          reads.add(new SimulatedNetwork.Direction(store, worker));
        }
      }
    }
    cluster.network.block(reads);
    startWrites("append");
    CompletableFuture<?> drained = cluster.drainWorker(SOURCE);
    cluster.runFor(Duration.ofMillis(300));
    assertThat(findOwner()).isEqualTo(SOURCE);

    cluster.network.unblock(reads);
    cluster.waitFor(drained);

    assertThat(findOwner()).isNotNull().isNotEqualTo(SOURCE);
    assertEveryWriteRanOnce();
    assertThat(maxLatencyMicros).as("longest call").isLessThan(100_000);
  }

  @Test
  void drainsTheLastWorker() {
    createObject(10);
    cluster.waitFor(cluster.drainWorker("worker-0"));
    cluster.waitFor(cluster.drainWorker(DESTINATION));

    cluster.waitFor(cluster.drainWorker(SOURCE));

    assertThat(findOwner()).isNull();
  }

  private void injectFault(Fault fault) {
    SimulatedGroup shard = cluster.shards.getFirst();
    switch (fault) {
      case KILL_SOURCE -> cluster.killNode(SOURCE);
      case KILL_DESTINATION -> cluster.killNode(DESTINATION);
      case PAUSE_SOURCE -> pauseWorker(SOURCE);
      case PAUSE_DESTINATION -> pauseWorker(DESTINATION);
      case CHANGE_LEADER -> shard.deposeLeader(1);
      case KILL_LEADER_AND_SOURCE -> {
        cluster.killNode(SOURCE);
        cluster.killNode(shard.findLeaderName());
        shard.deposeLeader(1);
      }
    }
  }

  /** The worker resumes after its leases have expired. */
  private void pauseWorker(String name) {
    cluster.pauseNode(name);
    cluster.runFor(Duration.ofMillis(1_100));
    cluster.resumeNode(name);
  }

  private void createObject(int stateBytes) {
    awaitResult(submitCall("fill", "{\"length\":" + stateBytes + "}"));
    cluster.waitFor(requestMove(SOURCE));
    awaitResult(submitCall("fill", "{\"length\":" + (stateBytes + 1) + "}"));
    cluster.runFor(Duration.ofMillis(300));
  }

  /** Calls {@code method} again 2 ms after each reply. */
  private void startWrites(String method) {
    isWriting = true;
    submitWrite(method);
    cluster.runFor(Duration.ofMillis(20));
  }

  private void submitWrite(String method) {
    hasOpenCall = isWriting;
    if (!isWriting) {
      return;
    }
    long startMicros = cluster.getTimeMicros();
    submitCall(method, "{}")
        .thenAccept(
            reply -> {
              maxLatencyMicros = Math.max(maxLatencyMicros, cluster.getTimeMicros() - startMicros);
              counts.add(
                  reply instanceof ObjectReply.Success success
                      ? Long.parseLong(new String(success.result(), UTF_8))
                      : -1);
              cluster.scheduler.schedule(2 * Scheduler.MILLISECOND, () -> submitWrite(method));
            });
  }

  private void assertEveryWriteRanOnce() {
    cluster.runFor(Duration.ofMillis(20));
    isWriting = false;
    cluster.runUntil("the last write has ended", () -> !hasOpenCall);
    assertThat(counts)
        .as("results of the writes")
        .isEqualTo(IntStream.rangeClosed(1, counts.size()).asLongStream().boxed().toList());
    assertThat(awaitResult(submitCall("isConsistent", "{}"))).isEqualTo("true");
  }

  private CompletableFuture<ShardResponse> requestMove(String workerName) {
    return cluster.submitShardRequest(0, new ShardRequest.MoveObject(OBJECT_ID, workerName));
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
