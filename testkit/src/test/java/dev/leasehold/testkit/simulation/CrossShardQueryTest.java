package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Queries that call another shard. {@link #CALLER} is in shard 0, and the others in shard 1. */
class CrossShardQueryTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ count: 0 }),
        methods: {
          add: (ctx, { amount }) => (ctx.state.count += amount),
          sendAdd: (ctx, { target, amount }) => void ctx.send(target, "add", { amount }),
        },
        queries: {
          async sum(ctx, { path }) {
            const rest = path.length === 0 ? 0 : await ctx.call(path[0], "sum", { path: path.slice(1) });
            return ctx.state.count + rest;
          },
          getText: () => "x".repeat(500_000),
          measureText: async (ctx, { target }) => (await ctx.call(target, "getText")).length,
        },
      });
      """;
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));
  private static final String CALLER = findObjectId(0, 0);
  private static final String TARGET = findObjectId(1, 0);
  private static final String NEIGHBOR = findObjectId(1, 1);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, WORLD, new SimulatedCluster.Options(3, 2, 2, 500_000, ExecutorLimits.DEFAULT));
  private final SimulatedGroup targetShard = cluster.shards.get(1);

  CrossShardQueryTest() {
    awaitResult(addAmount(CALLER, 1));
    awaitResult(addAmount(TARGET, 10));
    awaitResult(addAmount(NEIGHBOR, 100));
    cluster.sendRequest(0, new ShardRequest.MoveObject(CALLER, "worker-0"));
    cluster.sendRequest(1, new ShardRequest.MoveObject(TARGET, "worker-1"));
    cluster.sendRequest(1, new ShardRequest.MoveObject(NEIGHBOR, "worker-0"));
    cluster.runFor(Duration.ofSeconds(1));
  }

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void logsNothingInEitherShard() {
    List<Integer> entryCounts = listEntryCounts();

    assertThat(awaitResult(sumPath(TARGET, NEIGHBOR))).isEqualTo("111");

    cluster.runFor(Duration.ofMillis(100));
    assertThat(listEntryCounts()).isEqualTo(entryCounts);
  }

  @Test
  void answersAQueryThatReturnsToItsShard() {
    assertThat(awaitResult(sumPath(TARGET, CALLER, NEIGHBOR))).isEqualTo("112");
  }

  @Test
  void passesALargeResponse() {
    String arguments = "{\"target\":\"%s\"}".formatted(TARGET);
    assertThat(awaitResult(cluster.submitCall(CALLER, "measureText", arguments)))
        .isEqualTo("500000");
  }

  @Test
  void passesTheFailureOfAMissingTarget() {
    assertThat(cluster.waitFor(sumPath(findObjectId(1, 2))))
        .isInstanceOfSatisfying(
            ObjectReply.Failure.class,
            failure -> assertThat(failure.message()).contains("does not exist"));
  }

  @Test
  void followsAMessageThatTheTargetShardHasNotLogged() {
    cluster.sendRequest(1, new ShardRequest.HoldChannels(1));
    sendAmount(1_000);
    CompletableFuture<ObjectReply> reply = sumPath(TARGET);
    cluster.runFor(Duration.ofMillis(200));
    cluster.sendRequest(1, new ShardRequest.ReleaseCut(1));

    assertThat(awaitResult(reply)).as("sum after the send").isEqualTo("1011");
  }

  @Test
  void followsAMessageThatTheTargetShardHasNotCommitted() {
    targetShard.addCommitDelay(300 * Scheduler.MILLISECOND);
    sendAmount(1_000);

    assertThat(awaitResult(sumPath(TARGET))).isEqualTo("1011");
  }

  @Test
  void revealsNoUncommittedWrite() {
    targetShard.addCommitDelay(Scheduler.SECOND);
    var _ = addAmount(NEIGHBOR, 1_000);
    cluster.runFor(Duration.ofMillis(100));
    CompletableFuture<ObjectReply> reply = sumPath(TARGET, NEIGHBOR);
    cluster.runFor(Duration.ofMillis(500));

    assertThat(reply).as("answer before the commit").isNotDone();
    assertThat(awaitResult(reply)).isEqualTo("1111");
  }

  @Test
  void deposedLeaderAnswersNoQuery() {
    targetShard.restrictLeaders(_ -> false);
    targetShard.deposeLeader(1_000 * Scheduler.SECOND);
    CompletableFuture<ObjectReply> reply = sumPath(TARGET);
    cluster.runFor(Duration.ofMillis(200));
    assertThat(reply).as("answer of a deposed leader").isNotDone();

    targetShard.restrictLeaders(_ -> true);
    assertThat(awaitResult(reply)).isEqualTo("11");
  }

  @Test
  void answersAfterTheTargetsWorkerHasFailed() {
    cluster.pauseNode("worker-1");
    CompletableFuture<ObjectReply> reply = sumPath(TARGET);
    cluster.runFor(Duration.ofMillis(50));
    cluster.killNode("worker-1");

    assertThat(awaitResult(reply)).isEqualTo("11");
  }

  private static String findObjectId(int shardId, int skippedCount) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "box/" + index)
        .filter(objectId -> ShardMap.createUniform(2, false).getShardId(objectId) == shardId)
        .toList()
        .get(skippedCount);
  }

  private List<Integer> listEntryCounts() {
    return cluster.shards.stream().map(SimulatedGroup::getCommittedCount).toList();
  }

  private CompletableFuture<ObjectReply> addAmount(String objectId, int amount) {
    return cluster.submitCall(objectId, "add", "{\"amount\":" + amount + "}");
  }

  private void sendAmount(int amount) {
    String arguments = "{\"target\":\"%s\",\"amount\":%d}".formatted(TARGET, amount);
    awaitResult(cluster.submitCall(CALLER, "sendAdd", arguments));
  }

  private CompletableFuture<ObjectReply> sumPath(String... path) {
    return cluster.submitCall(CALLER, "sum", "{\"path\":[\"" + String.join("\",\"", path) + "\"]}");
  }

  private String awaitResult(CompletableFuture<ObjectReply> pending) {
    ObjectReply reply = cluster.waitFor(pending);
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return new String(((ObjectReply.Success) reply).result(), UTF_8);
  }
}
