package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.ModulePaths;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The log and the replay of an object whose handler stays suspended, on one executor. */
class SuspendedHandlerLogTest {
  private static final int STATE_BYTES = 100_000;
  private static final int MAX_RETAINED_BYTES = 1 << 20;
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      import { counter } from "./lib/counter.js";
      export default defineObject({
        init: () => ({ count: 0 }),
        queries: {
          getCount: (ctx) => ctx.state.count,
          async poll(ctx) {
            const firstCount = ctx.state.count;
            while (ctx.state.count < firstCount + 40) await ctx.call("orc/2", "getCount");
            return firstCount;
          },
        },
        methods: {
          write(ctx) {
            ctx.state.padding = String(ctx.state.count % 10).repeat(100000);
            return ++ctx.state.count;
          },
          // Includes replayed steps.
          getStepCount: () => counter.stepCount,
          setTimer(ctx) {
            ctx.setTimer("later", 600000, "write", "x".repeat(100000));
            ctx.state.count++;
          },
          mint(ctx) {
            for (let index = 0; index < 1000; index++) ctx.balances.mint(`c${index}`.padEnd(64, "x"), 1);
            ctx.state.count++;
          },
          async wait(ctx, { stepCount }) {
            const firstCount = ctx.state.count;
            for (let index = 0; index < stepCount; index++) {
              void ++counter.stepCount;
              await ctx.sleep(1);
            }
            await ctx.sleep(6000);
            return [firstCount, ctx.state.count];
          },
          async readPadding(ctx) {
            for (let index = 0; index < 100; index++) {
              ctx.state.length = ctx.state.padding.length + index;
              await ctx.sleep(1);
            }
            await ctx.sleep(600000);
          },
        },
      });
      """;
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(
          List.of(
              Map.of(
                  "scripts/orc.js",
                  SCRIPT,
                  "scripts/lib/counter.js",
                  "export const counter = { stepCount: 0 };",
                  ModulePaths.SETTINGS_FILE,
                  "{\"mutableModules\": [\"scripts/lib/counter.js\"]}")));
  private static final ExecutorLimits LIMITS =
      new ExecutorLimits(30_000, 1_000_000, 5_000, 20_000, MAX_RETAINED_BYTES);

  private SimulatedCluster cluster = createCluster(LIMITS);

  private static SimulatedCluster createCluster(ExecutorLimits limits) {
    return new SimulatedCluster(1, WORLD, new SimulatedCluster.Options(3, 1, 1, 500_000, limits));
  }

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void reloadDoesNotRepeatBlockedSnapshot() throws IOException {
    var waiting = startWaiting(0);
    overwriteState(4);
    long logBytes = getLogBytes();

    for (int index = 0; index < 4; index++) {
      reloadObject();
    }

    assertThat(getLogBytes()).isLessThan(logBytes + STATE_BYTES / 10);
    assertThat(awaitResult(waiting)).isEqualTo("[1,5]");
    cluster.runFor(Duration.ofMillis(100));
    assertThat(getLogBytes()).isLessThan(2 * STATE_BYTES);
  }

  @Test
  void otherObjectRunsDuringReplay() {
    int stepCount = 300;
    var waiting = startWaiting(stepCount);
    cluster.runFor(Duration.ofSeconds(2));
    int firstCount = getStepCount();
    cluster.workers.get("worker-0").executorThread.setTurnCostNanos(Scheduler.MILLISECOND);

    renewActivation();
    var call = cluster.submitCall("orc/1", "getStepCount", "{}");
    List<Integer> replayedCounts = new ArrayList<>();
    while (!call.isDone()) {
      replayedCounts.add(getStepCount() - firstCount);
    }

    assertThat(replayedCounts.stream().filter(count -> count > 0 && count < stepCount).distinct())
        .hasSizeGreaterThan(10);
    assertThat(awaitResult(waiting)).isEqualTo("[1,1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "setTimer", "mint"})
  void handlerOutlastsOtherTrafficWithBoundedLog(String method) throws IOException {
    var waiting = startWaiting(3);

    for (int index = 0; index < 50; index++) {
      awaitResult(cluster.submitCall("orc/1", method, "{}"));
      assertThat(getLogBytes()).isLessThan(MAX_RETAINED_BYTES + 10 * STATE_BYTES);
    }
    reloadObject();

    assertThat(awaitResult(waiting)).isEqualTo("[1,51]");
  }

  @Test
  void logStaysFarBelowSmallHeap() throws IOException {
    cluster = createCluster(ExecutorLimits.DEFAULT);
    var waiting = startWaiting(0);

    overwriteState(50);

    // The simulated heap has 128 MiB.
    assertThat(getLogBytes()).isLessThan(3 << 20);
    assertThat(awaitResult(waiting)).isEqualTo("[1,51]");
  }

  @Test
  void reloadForHandlerSnapshotWaitsForQuery() throws IOException {
    cluster = createCluster(ExecutorLimits.DEFAULT);
    getStepCount();
    startWaiting(0);
    var query = cluster.submitCall("orc/1", "poll", "{}");
    cluster.runFor(Duration.ofMillis(20));

    overwriteState(45);

    assertThat(query).isDone();
    assertThat(awaitResult(query)).isEqualTo("1");
    assertThat(getLogBytes()).isLessThan(2 << 20);
  }

  @Test
  void handlerWithExcessReadsEndsOnlyAtTheLimitOfTheLog() {
    cluster = createCluster(ExecutorLimits.DEFAULT);
    overwriteState(1);
    var reader = cluster.submitCall("orc/1", "readPadding", "{}");
    cluster.runFor(Duration.ofSeconds(1));
    var waiting = startWaiting(0);

    overwriteState(50);
    assertThat(reader).isNotDone();
    overwriteState(50);

    assertThat(((ObjectReply.Failure) cluster.waitFor(reader)).message())
        .contains("have read more than 8192 KiB");
    assertThat(awaitResult(waiting)).isEqualTo("[2,102]");
  }

  private int getStepCount() {
    return Integer.parseInt(awaitResult(cluster.submitCall("orc/2", "getStepCount", "{}")));
  }

  /** Suspends a handler that has read a count of 1. */
  private CompletableFuture<ObjectReply> startWaiting(int stepCount) {
    overwriteState(1);
    var waiting = cluster.submitCall("orc/1", "wait", "{\"stepCount\":" + stepCount + "}");
    cluster.runFor(Duration.ofMillis(100));
    return waiting;
  }

  private void overwriteState(int count) {
    for (int index = 0; index < count; index++) {
      awaitResult(cluster.submitCall("orc/1", "write", "{}"));
    }
    cluster.runFor(Duration.ofMillis(100));
  }

  /** Each change of a quarantine ends the lease, and a quarantined object replays nothing. */
  private void renewActivation() {
    cluster.sendRequest(
        0, new ShardRequest.SetQuarantine("orc/1", Quarantine.createManual("test")));
    cluster.runFor(Duration.ofMillis(10));
    cluster.sendRequest(0, new ShardRequest.SetQuarantine("orc/1", null));
  }

  private void reloadObject() {
    renewActivation();
    awaitResult(cluster.submitCall("orc/1", "getStepCount", "{}"));
    cluster.runFor(Duration.ofMillis(100));
  }

  private long getLogBytes() throws IOException {
    String json =
        awaitResult(cluster.submitRequest("orc/1", CallMode.READ, new ObjectRequest.Inspect()));
    return new ObjectMapper().readTree(json).get("logBytes").asLong();
  }

  private String awaitResult(CompletableFuture<ObjectReply> pending) {
    ObjectReply reply = cluster.waitFor(pending);
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return new String(((ObjectReply.Success) reply).result(), UTF_8);
  }
}
