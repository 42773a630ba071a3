package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.CallPlan;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardOutageTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ count: 0 }),
        methods: {
          write(ctx) {
            ctx.state.padding = String(ctx.state.count % 10).repeat(100000);
            return ++ctx.state.count;
          },
          async holdArguments(ctx) {
            await ctx.sleep(100);
            return ++ctx.state.count;
          },
          read: (ctx) => ctx.state.count,
          async relay(ctx, target) {
            for (let count = 0; count < 1000; count++) await ctx.call(target, "read");
            return ctx.call(target, "write");
          },
        },
      });
      """;
  private static final int SHARD_COUNT = 2;
  private static final ExecutorLimits LIMITS =
      new ExecutorLimits(30_000, 1_000_000, 5_000, 20_000, 1 << 20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handlerOfABusyObjectOutlastsAnOutageOfItsCalleesShard(boolean writesSuspend) {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, SHARD_COUNT, 1, 500_000, LIMITS));
      String caller = findObjectId(0);
      long endNanos = cluster.scheduler.getNanoTime() + 3 * Scheduler.SECOND;
      cluster.scheduler.scheduleWhile(
          Scheduler.MILLISECOND / 10,
          () -> {
            cluster.shards.get(1).deposeLeader(Scheduler.MILLISECOND);
            return cluster.scheduler.getNanoTime() < endNanos;
          });
      var relay = cluster.submitCall(caller, "relay", '"' + findObjectId(1) + '"');
      cluster.runFor(Duration.ofSeconds(2));

      var writes = submitWrites(cluster, caller, writesSuspend);

      assertThat(writes.stream().map(write -> readResult(cluster.waitFor(write))))
          .isEqualTo(IntStream.rangeClosed(1, 20).boxed().toList());
      // Only suspended handlers retain log, so only they are held back.
      assertThat(cluster.scheduler.getNanoTime() > endNanos).isEqualTo(writesSuspend);
      cluster.runUntil("the outage has ended", () -> cluster.scheduler.getNanoTime() > endNanos);

      // The next owner must not fail the handler either.
      cluster.startNode("worker-1");
      cluster.waitFor(cluster.drainWorker("worker-0"));
      assertThat(relay).isNotDone();
      assertThat(readResult(cluster.waitFor(relay))).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handlerOfABusyObjectOutlastsAPartitionBetweenTwoLeaders(boolean writesSuspend) {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, SHARD_COUNT, 1, 500_000, LIMITS));
      String callerLeader = cluster.shards.get(0).findLeaderName();
      SimulatedGroup calleeShard = cluster.shards.get(1);
      while (callerLeader.equals(calleeShard.findLeaderName())) {
        calleeShard.deposeLeader(Scheduler.MILLISECOND);
        cluster.runFor(Duration.ofSeconds(1));
      }
      String calleeLeader = calleeShard.findLeaderName();
      var partition =
          List.of(
              new SimulatedNetwork.Direction(callerLeader, calleeLeader),
              new SimulatedNetwork.Direction(calleeLeader, callerLeader));
      cluster.network.block(partition);
      // The connection closes after five missed heartbeats.
      cluster.runFor(Duration.ofSeconds(7));
      String caller = findObjectId(0);
      var relay = cluster.submitCall(caller, "relay", '"' + findObjectId(1) + '"');
      var writes = submitWrites(cluster, caller, writesSuspend);
      cluster.runFor(Duration.ofSeconds(1));

      assertThat(cluster.workers.get("worker-0").executor.isReady()).isTrue();
      assertThat(relay).isNotDone();
      cluster.network.unblock(partition);
      assertThat(writes.stream().map(write -> readResult(cluster.waitFor(write))))
          .isEqualTo(IntStream.rangeClosed(1, 20).boxed().toList());
      assertThat(readResult(cluster.waitFor(relay))).isOne();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, shard_unavailable", "false, gateway_unavailable"})
  void gatewaySendsClientsElsewhereOnlyIfTheShardIsUp(boolean isShardDown, String expectedReason) {
    try (SimulatedWorld world = new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)))) {
      SimulatedCluster cluster =
          new SimulatedCluster(
              1, world, new SimulatedCluster.Options(3, SHARD_COUNT, 1, 500_000, LIMITS));
      String healthyLeader = cluster.shards.get(0).findLeaderName();
      SimulatedGroup shard = cluster.shards.get(1);
      String leader = healthyLeader.equals("store-0") ? "store-1" : "store-0";
      cluster.shards.get(0).restrictLeaders(healthyLeader::equals);
      shard.restrictLeaders(leader::equals);
      shard.deposeLeader(Scheduler.MILLISECOND);
      for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
        readResult(cluster.waitFor(cluster.submitCall(findObjectId(shardId), "write", "{}")));
      }
      if (isShardDown) {
        shard.restrictLeaders(_ -> false);
        shard.deposeLeader(Scheduler.MILLISECOND);
      } else {
        cluster.network.block(List.of(new SimulatedNetwork.Direction("worker-0", leader)));
      }
      cluster.runFor(Duration.ofMillis(100));

      // The first call ends when the gateway gives up the shard, and later ones at once.
      for (int count = 0; count < 20; count++) {
        var reply = new CompletableFuture<ObjectReply>();
        cluster
            .workers
            .get("worker-0")
            .forwarder
            .submitCall(
                new Call(
                    findObjectId(1),
                    new CallKey("test", "call-" + count),
                    0,
                    new ObjectRequest.Inspect(),
                    Call.DEFAULT_TIMEOUT_MILLIS,
                    _ -> CallPlan.allow(GatewayMessage.CallMode.READ)),
                reply::complete);
        assertThat(((ObjectReply.Failure) cluster.waitFor(reply)).reason())
            .isEqualTo(expectedReason);
        cluster.runFor(Duration.ofMillis(700));
      }
    }
  }

  /** The writes log almost twice the limit. */
  private static List<CompletableFuture<ObjectReply>> submitWrites(
      SimulatedCluster cluster, String objectId, boolean writesSuspend) {
    String method = writesSuspend ? "holdArguments" : "write";
    String arguments = writesSuspend ? '"' + "x".repeat(100_000) + '"' : "{}";
    return IntStream.range(0, 20)
        .mapToObj(_ -> cluster.submitCall(objectId, method, arguments))
        .toList();
  }

  private static int readResult(ObjectReply reply) {
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return Integer.parseInt(new String(((ObjectReply.Success) reply).result(), UTF_8));
  }

  private static String findObjectId(int shardId) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "orc/" + index)
        .filter(id -> ShardMap.createUniform(SHARD_COUNT, false).getShardId(id) == shardId)
        .findFirst()
        .orElseThrow();
  }
}
