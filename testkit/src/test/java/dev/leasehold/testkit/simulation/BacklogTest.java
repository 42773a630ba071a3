package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.MessageTable;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Roots send without end to a receiver that consumes nothing, on shards with a heap of 4 MiB. */
class BacklogTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      function produce(ctx) {
        const { route } = ctx.state;
        ctx.send(route[0], "relay", {
          route: route.slice(1), root: ctx.id, number: ++ctx.state.count, padding: "x".repeat(1000),
        });
      }
      export default defineObject({
        tickIntervalMs: 100,
        init: () => ({ count: 0, route: null, lastNumbers: {} }),
        tick(ctx) {
          if (ctx.state.trigger === "tick") produce(ctx);
          else ctx.stopTicks();
        },
        methods: {
          start(ctx, { trigger, route }) {
            Object.assign(ctx.state, { trigger, route });
            if (trigger === "timer") ctx.setTimer("next", 20, "repeat");
          },
          repeat(ctx) {
            if (ctx.state.trigger !== "timer") return;
            produce(ctx);
            ctx.setTimer("next", 20, "repeat");
          },
          produce,
          produceMany(ctx, count) { while (count-- > 0) produce(ctx); },
          relay(ctx, message) {
            if (message.route.length > 0) {
              ctx.send(message.route[0], "relay", { ...message, route: message.route.slice(1) });
            } else if (message.number === (ctx.state.lastNumbers[message.root] ?? 0) + 1) {
              ctx.state.lastNumbers[message.root] = message.number;
              ctx.state.count++;
            }
          },
          getCount: (ctx) => ctx.state.count,
        },
      });
      """;
  private static final long HEAP_BYTES = 4 << 20;
  private static final String SINK = "box/sink";
  private static final List<String> ROOTS =
      IntStream.range(0, 10).mapToObj(index -> "box/root-" + index).toList();

  private final SimulatedWorld world =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private SimulatedCluster cluster;
  private long heapBytes = HEAP_BYTES;

  @AfterEach
  void closeWorld() {
    world.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "1; tick; ['box/sink']",
        "1; tick; ['box/a', 'box/sink']",
        "3; timer; ['box/a', 'box/b', 'box/sink']",
        "1; command; ['box/a', 'box/b', 'box/c', 'box/sink']",
        "3; command; ['box/a', 'box/b', 'box/c', 'box/d', 'box/sink']",
        "3; tick; ['box/a', 'box/b', 'box/a', 'box/root-0', 'box/sink']",
        "1; timer; ['box/a', ['box/x', 'box/sink', 'box/y']]",
      })
  void backlogLevelsOffAndDrainsInOrderAfterARestart(int shardCount, String trigger, String route) {
    startCluster(shardCount);
    int sinkShardId = ShardMap.createUniform(shardCount, false).getShardId(SINK);
    cluster.sendRequest(sinkShardId, new ShardRequest.ReserveIds(List.of(SINK), true));
    startRoots(ROOTS, trigger, route);
    runLoad(trigger, 6);
    long sentCount = sumCounts(ROOTS);
    assertThat(sentCount * (1000 + MessageTable.MESSAGE_OVERHEAD_BYTES))
        .as("bytes, against the memory for messages")
        .isGreaterThan(HEAP_BYTES / 16);

    startRoots(List.of("box/other"), "tick", "['box/a', 'box/healthy']");
    runLoad(trigger, 6);
    assertThat(sumCounts(ROOTS)).isEqualTo(sentCount);
    assertThat(sumCounts(List.of("box/healthy"))).as("through the same relay").isGreaterThan(55);

    startRoots(ROOTS, "none", "[]");
    startRoots(List.of("box/other"), "none", "[]");
    moveMessagesToStorage();
    cluster.sendRequest(sinkShardId, new ShardRequest.ReserveIds(List.of(SINK), false));
    cluster.waitUntilIdle();
    assertThat(sumCounts(List.of(SINK))).isEqualTo(sentCount);
  }

  @Test
  void outboxToAnUnreachableShardLevelsOffAndDrainsInOrder() {
    startCluster(2);
    // Half of the budget for stored messages is 512 KiB.
    cluster.freeDiskBytes = 4 << 20;
    int sinkShardId = ShardMap.createUniform(2, false).getShardId(SINK);
    List<String> roots =
        ROOTS.stream()
            .filter(id -> ShardMap.createUniform(2, false).getShardId(id) != sinkShardId)
            .toList();
    AtomicBoolean isDown = new AtomicBoolean(true);
    cluster.scheduler.scheduleWhile(
        Scheduler.MILLISECOND / 10,
        () -> {
          cluster.shards.get(sinkShardId).deposeLeader(Scheduler.MILLISECOND);
          return isDown.get();
        });
    startRoots(roots, "timer", "['" + roots.getFirst() + "', 'box/sink']");
    runLoad("timer", 4);
    long sentCount = sumCounts(roots);
    runLoad("timer", 4);
    assertThat(sumCounts(roots)).isEqualTo(sentCount).isGreaterThan(HEAP_BYTES / 32 / 1000);

    startRoots(roots, "none", "[]");
    restartStores();
    isDown.set(false);
    cluster.waitUntilIdle();
    assertThat(sumCounts(List.of(SINK))).isEqualTo(sentCount);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void outageOfAShardAndItsEndStopNoSenderWithinTheDiskBudget(boolean isSilent) {
    startCluster(2);
    ShardMap shards = ShardMap.createUniform(2, false);
    SimulatedGroup sinkShard = cluster.shards.get(shards.getShardId(SINK));
    List<String> roots =
        ROOTS.stream().filter(id -> shards.getShardId(id) != shards.getShardId(SINK)).toList();
    startRoots(roots, "timer", "['box/sink']");
    runLoad("timer", 2);
    if (isSilent) {
      sinkShard.addCommitDelay(8 * Scheduler.SECOND);
    } else {
      sinkShard.restrictLeaders(_ -> false);
      sinkShard.deposeLeader(1);
    }
    for (int second = 0; second < 14; second++) {
      if (second == 8) {
        sinkShard.addCommitDelay(isSilent ? -8 * Scheduler.SECOND : 0);
        sinkShard.restrictLeaders(_ -> true);
      }
      long sentCount = sumCounts(roots);
      runLoad("timer", 1);
      assertThat(sumCounts(roots) - sentCount)
          .as("messages in second %d", second)
          .isGreaterThan(45L * roots.size());
    }

    startRoots(roots, "none", "[]");
    cluster.waitUntilIdle();
    assertThat(sumCounts(List.of(SINK))).isEqualTo(sumCounts(roots));
  }

  @Test
  void outboxToASlowShardLevelsOff() {
    startCluster(2);
    ShardMap shards = ShardMap.createUniform(2, false);
    List<String> roots =
        ROOTS.stream().filter(id -> shards.getShardId(id) != shards.getShardId(SINK)).toList();
    // With 1 MiB unacknowledged, the channel carries about 2,500 messages a second.
    cluster.shards.get(shards.getShardId(SINK)).addCommitDelay(300 * Scheduler.MILLISECOND);
    startRoots(roots, "none", "['box/sink']");
    for (int round = 0; round < 100; round++) {
      roots.forEach(
          root -> cluster.submitCall(root, "produceMany", String.valueOf(600 / roots.size())));
      cluster.runFor(Duration.ofMillis(100));
    }

    var status =
        (ShardResponse.Status)
            cluster.sendRequest(1 - shards.getShardId(SINK), new ShardRequest.GetStatus());
    assertThat(status.outboxMessageCount()).as("of 60,000 messages").isLessThan(12_000);
  }

  @Test
  void noChainBeginsWhileTheBacklogExceedsItsShareOfTheFreeDiskSpace() {
    startCluster(1);
    cluster.sendRequest(0, new ShardRequest.ReserveIds(List.of(SINK), true));
    startRoots(ROOTS, "tick", "['box/sink']");
    startRoots(List.of("box/other"), "tick", "['box/healthy']");
    runLoad("tick", 6);
    long initialCount = sumCounts(List.of("box/healthy"));

    cluster.freeDiskBytes = 16 << 10;
    runLoad("tick", 1);
    assertThat(cluster.waitFor(cluster.submitCall("box/new-root", "start", "{}")))
        .as("call on a full disk")
        .isInstanceOfSatisfying(
            ObjectReply.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
    long sentCount = countSentMessages();
    runLoad("tick", 3);
    assertThat(countSentMessages()).as("messages sent on a full disk").isEqualTo(sentCount);

    // The messages that were sent still run, and the roots resume without more free space.
    cluster.sendRequest(0, new ShardRequest.ReserveIds(List.of(SINK), false));
    runLoad("tick", 4);
    assertThat(sumCounts(List.of("box/healthy"))).isGreaterThan(initialCount + 20);
  }

  @Test
  void fullMessageStorageAdmitsWritesThatBeginNoChain() {
    startCluster(1);
    startRoots(List.of("box/other"), "none", "[]");
    cluster.freeDiskBytes = -4;
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(
            List.of(
                cluster.submitCall("box/other", "start", "{}"),
                cluster.submitRequest(
                    "box/other", CallMode.WRITE, new ObjectRequest.CancelHandler(99)),
                cluster.submitRequest(
                    "box/other", CallMode.WRITE, new ObjectRequest.Edit(99, new byte[] {'{', '}'})),
                cluster.submitCall("leasehold-feed/news", "claim", "{\"group\":\"all\"}")))
        .map(
            reply ->
                cluster.waitFor(reply) instanceof ObjectReply.Failure failure
                    && failure.code() == ErrorCode.OVERLOADED)
        .containsExactly(true, false, false, false);
  }

  @Test
  void newLeaderDeliversNoStoredMessageThatWasConsumedSinceTheCheckpoint() {
    startCluster(1);
    cluster.sendRequest(0, new ShardRequest.ReserveIds(List.of(SINK), true));
    startRoots(ROOTS, "none", "['box/sink']");
    ROOTS.forEach(root -> cluster.waitFor(cluster.submitCall(root, "produceMany", "270")));
    moveMessagesToStorage();
    cluster
        .workers
        .values()
        .forEach(worker -> worker.executorThread.setTurnCostNanos(Scheduler.MILLISECOND));
    cluster.sendRequest(0, new ShardRequest.ReserveIds(List.of(SINK), false));
    for (int count = 0; count < 4; count++) {
      cluster.runFor(Duration.ofMillis(400));
      cluster.shards.getFirst().deposeLeader(1);
    }
    cluster.runFor(Duration.ofSeconds(5));

    var status = (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
    assertThat(status.rejectedRecordCount()).as("rejected records").isZero();
    cluster.waitUntilIdle();
    assertThat(sumCounts(List.of(SINK))).isEqualTo(sumCounts(ROOTS)).isGreaterThan(2_000);
  }

  private long countSentMessages() {
    return ((ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus()))
        .sentMessageCount();
  }

  private void startCluster(int shardCount) {
    cluster =
        new SimulatedCluster(
            1,
            world,
            new SimulatedCluster.Options(
                3,
                shardCount,
                2,
                500_000,
                ExecutorLimits.DEFAULT,
                _ -> heapBytes,
                /* checksState= */ true));
  }

  /** Restarts the stores with a heap that holds no message, and again after their checkpoints. */
  private void moveMessagesToStorage() {
    heapBytes = 1;
    restartStores();
    cluster.runFor(Duration.ofSeconds(6));
    heapBytes = HEAP_BYTES;
    restartStores();
  }

  private void restartStores() {
    cluster.storeNames.forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::startNode);
  }

  private void startRoots(List<String> roots, String trigger, String route) {
    String arguments =
        "{'trigger': '%s', 'route': %s}".formatted(trigger, route).replace('\'', '"');
    for (String root : roots) {
      assertThat(cluster.waitFor(cluster.submitCall(root, "start", arguments)))
          .isInstanceOf(ObjectReply.Success.class);
    }
  }

  private void runLoad(String trigger, int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      if (trigger.equals("command")) {
        ROOTS.forEach(root -> cluster.submitCall(root, "produce", "{}"));
      }
      cluster.runFor(Duration.ofMillis(100));
    }
  }

  private long sumCounts(List<String> objectIds) {
    return objectIds.stream()
        .map(id -> (ObjectReply.Success) cluster.waitFor(cluster.submitCall(id, "getCount", "{}")))
        .mapToLong(reply -> Long.parseLong(new String(reply.result(), UTF_8)))
        .sum();
  }
}
