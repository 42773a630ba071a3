package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/**
 * Messages are delivered when they are appended to the log, and nothing else leaves the shard
 * before its commit. {@code box/N} runs on {@code worker-N}, and {@code worker-0} is the gateway.
 */
class EarlyDeliveryTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";

      // The console shows the turns that have run, whether or not they commit.
      function recordVisit(ctx, received = 0) {
        console.log("visit");
        ctx.emit("visited", {});
        ctx.state.received = received;
        ctx.state.visitCount++;
        return (ctx.state.sent = Math.floor(Math.random() * 1e9));
      }

      export default defineObject({
        init: () => ({ visitCount: 0 }),
        methods: {
          getState: (ctx) => ctx.state,
          send(ctx, { route: [next, ...route], nonce }) {
            nonce = recordVisit(ctx, nonce);
            if (next) ctx.send(`box/${next}`, "send", { route, nonce });
          },
          async call(ctx, { route: [next, ...route], nonce }) {
            nonce = recordVisit(ctx, nonce);
            if (next) await ctx.call(`box/${next}`, "call", { route, nonce });
          },
        },
      });
      """;
  private static final int BOX_COUNT = 5;
  private static final long STALL_NANOS = 1_000 * Scheduler.SECOND;
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(List.of(Map.of("scripts/box.js", SCRIPT)));

  private SimulatedCluster cluster;
  private SimulatedGroup shard;
  private Map<String, Long> initialEpochs;

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void chainWaitsForOneCommit() {
    startCluster(1);
    long baseMicros = measureChainMicros();
    shard.addCommitDelay(3 * Scheduler.MILLISECOND);

    assertThat(measureChainMicros() - baseMicros).as("added to 9 turns").isBetween(2_000L, 5_000L);
  }

  @Test
  void stopsAfter200MillisecondsWithoutCommit() {
    startCluster(1);
    shard.addCommitDelay(STALL_NANOS);
    CompletableFuture<ObjectReply> reply = startChain("send", createLongRoute(1_000));
    cluster.runFor(Duration.ofMillis(300));

    List<ScriptLogEntry> visits = cluster.getScriptLog();
    assertThat(visits.getLast().timeMillis() - visits.getFirst().timeMillis())
        .as("duration of early delivery")
        .isBetween(198L, 203L);
    assertThat(reply).isNotDone();
  }

  @Test
  void chainWaitsForOneSlowCommit() {
    startCluster(1);
    shard.addCommitDelay(60 * Scheduler.MILLISECOND);
    // Keeps entries uncommitted at all times.
    startChain("send", createLongRoute(900));
    cluster.runFor(Duration.ofMillis(100));
    // The chains begin at each phase of a commit.
    List<CompletableFuture<Long>> durationsMicros = new ArrayList<>();
    for (int count = 0; count < 6; count++) {
      long startMicros = cluster.getTimeMicros();
      durationsMicros.add(
          startChain("call", createLongRoute(5))
              .thenApply(
                  reply -> {
                    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
                    return cluster.getTimeMicros() - startMicros;
                  }));
      cluster.runFor(Duration.ofMillis(10));
    }

    for (CompletableFuture<Long> duration : durationsMicros) {
      assertThat(cluster.waitFor(duration)).as("duration of 9 turns").isLessThan(75_000);
    }
  }

  @Test
  void eachCommitRestartsTheStallTimeout() {
    startCluster(1);
    shard.addCommitDelay(60 * Scheduler.MILLISECOND);
    startChain("send", createLongRoute(1_000));
    cluster.runUntil("the chain ends", () -> cluster.getScriptLog().size() == 1_000);

    List<ScriptLogEntry> visits = cluster.getScriptLog();
    assertThat(visits.getLast().timeMillis() - visits.getFirst().timeMillis())
        .as("duration of 1,000 turns")
        .isGreaterThan(250);
    assertThat(
            IntStream.range(1, visits.size())
                .mapToLong(
                    index -> visits.get(index).timeMillis() - visits.get(index - 1).timeMillis())
                .max()
                .orElseThrow())
        .as("longest wait between two turns")
        .isLessThan(10);
  }

  @Test
  void publishesNoReplyOrEventBeforeCommit() {
    startCluster(1);
    List<HistoryEvent> events = new ArrayList<>();
    new SimulatedSubscriber(cluster, events, "box/2").maintainSubscription();
    cluster.runFor(Duration.ofMillis(100));
    shard.addCommitDelay(STALL_NANOS);
    CompletableFuture<ObjectReply> reply = startChain("send", List.of(1, 2));
    waitForVisits(2);

    assertThat(events).as("events before the commit").isEmpty();
    assertThat(reply).as("reply before the commit").isNotDone();
    loseUncommittedEntries();
    awaitSuccess(reply);
    cluster.waitUntilIdle();
    assertThat(events).hasSize(1);
  }

  @Test
  void acknowledgesNoChannelMessageBeforeCommit() {
    startCluster(2);
    int receiver = findBoxOfShard(0);
    shard.addCommitDelay(STALL_NANOS);
    awaitSuccess(startChain("send", List.of(findBoxOfShard(1), receiver)));
    waitForVisits(2);

    loseUncommittedEntries();
    cluster.waitUntilIdle();
    assertThat(readField(receiver, "visitCount")).as("visits after the election").isOne();
  }

  @Test
  void sendsNoChannelMessageBeforeCommit() {
    startCluster(2);
    shard.addCommitDelay(STALL_NANOS);
    startChain("send", List.of(findBoxOfShard(0), findBoxOfShard(1)));
    waitForVisits(1);
  }

  @Test
  void backupIsConsistentWhileChainsCrossShards() {
    startCluster(2);
    cluster.shards.forEach(group -> group.addCommitDelay(3 * Scheduler.MILLISECOND));
    for (int round = 0; round < 3; round++) {
      startChain("send", createLongRoute(200));
      CompletableFuture<Integer> visitCount = new CompletableFuture<>();
      new SimulatedBackup(cluster).start(() -> visitCount.complete(cluster.getScriptLog().size()));
      assertThat(cluster.waitFor(visitCount) % 200)
          .as("the chain outlasts the backup")
          .isPositive();
      cluster.waitUntilIdle();
    }
    assertThat(readField(1, "visitCount")).isEqualTo(3 * 200 / BOX_COUNT);
  }

  @Test
  void deliversNothingBehindAnUncommittedRevocation() {
    startCluster(1);
    shard.addCommitDelay(STALL_NANOS);
    cluster.submitShardRequest(0, new ShardRequest.SetQuarantine("box/1", null));
    cluster.runFor(Duration.ofMillis(1));
    startChain("send", List.of(1, 2));
    waitForVisits(1);
  }

  @Test
  void electionsReloadNothingUnderLongChains() {
    startCluster(1);
    shard.addCommitDelay(10 * Scheduler.MILLISECOND);
    for (int round = 1; round <= 6; round++) {
      List<CompletableFuture<ObjectReply>> replies =
          Stream.generate(() -> startChain("call", createLongRoute(40))).limit(5).toList();
      cluster.runFor(Duration.ofMillis(4L * round));
      // In odd rounds, the deposed leader goes on delivering until its successor is announced.
      shard.deposeLeader(round % 2 == 0 ? 1 : Scheduler.SECOND);
      replies.forEach(this::awaitSuccess);
      cluster.runFor(Duration.ofSeconds(1));
      assertThat(getRejectedRecordCount()).as("rejected records").isZero();
    }
    assertThat(cluster.getScriptLog()).as("no turn ran twice").hasSize(6 * 5 * 40);
    assertThat(listReloadedObjects()).isEmpty();
  }

  @Test
  void leaderAndWorkerLostTogetherReloadOnlyDependents() {
    startCluster(1);
    // It shares a worker, and so its batches, with a dependent.
    createBox(6, "worker-3");
    shard.addCommitDelay(STALL_NANOS);
    startChain("send", List.of(1, 2, 3, 4));
    startChain("send", List.of(5, 1, 5, 6, 5));
    waitForVisits(9);

    cluster.killNode("worker-2");
    cluster.killNode(shard.findLeaderName());
    loseUncommittedEntries();
    cluster.runFor(Duration.ofSeconds(3));

    assertVisitedOnceInOrder(2, 3, 4);
    assertThat(listReloadedObjects()).containsExactly("box/2", "box/3", "box/4");
    assertThat(cluster.getScriptLog()).hasSize(9 + 3);
  }

  @Test
  void pausedReceiverCannotConsumeTheMessageOfAReloadedSender() {
    startCluster(1);
    shard.addCommitDelay(STALL_NANOS);
    startChain("send", List.of(1, 2, 3));
    waitForVisits(3);

    // The record of box/2 is rejected while its cause is paused. It then runs the turn again.
    cluster.pauseNode("worker-1");
    cluster.pauseNode("worker-3");
    loseUncommittedEntries();
    cluster.runFor(Duration.ofMillis(250));
    cluster.resumeNode("worker-1");
    waitForVisits(4);
    cluster.resumeNode("worker-3");
    cluster.waitUntilIdle();

    assertVisitedOnceInOrder(1, 2, 3);
    assertThat(listReloadedObjects()).containsExactly("box/2", "box/3");
  }

  @Test
  void wrongPredictionHasNoEffectAndPausesEarlyDelivery() {
    startCluster(1);
    shard.addCommitDelay(10 * Scheduler.MILLISECOND);
    // The call ID expires while its delivery waits, so the applier rejects a record with a valid
    // lease.
    cluster.pauseNode("worker-1");
    String callId =
        CallIds.createUuidV7(cluster.getProcess("worker-0").getTimeMillis(), cluster.random);
    CompletableFuture<ObjectReply> reply =
        cluster.submitCall("box/1", "send", "{\"route\":[2,3]}", new CallKey("service", callId));
    cluster.runFor(Duration.ofMillis(5));
    cluster.storeNames.forEach(
        name -> cluster.getProcess(name).setClockOffsetMillis(2 * CallIds.RETENTION_MILLIS));
    cluster.runFor(Duration.ofMillis(300));
    cluster.resumeNode("worker-1");
    waitForVisits(3);

    assertThat(((ObjectReply.Failure) cluster.waitFor(reply)).code())
        .isEqualTo(ErrorCode.CALL_ID_EXPIRED);
    assertThat(Stream.of(1, 2, 3).map(box -> readField(box, "visitCount"))).containsOnly(0L);
    assertThat(listReloadedObjects()).containsExactly("box/1", "box/2", "box/3");
    assertThat(measureChainMicros()).as("9 turns during the pause").isGreaterThan(90_000);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(measureChainMicros()).as("9 turns after the pause").isLessThan(20_000);
    cluster.waitUntilIdle();
  }

  private void startCluster(int shardCount) {
    cluster =
        new SimulatedCluster(
            1,
            WORLD,
            new SimulatedCluster.Options(
                3,
                shardCount,
                BOX_COUNT + 1,
                200_000,
                ExecutorLimits.DEFAULT,
                _ -> SimulatedCluster.LARGE_HEAP_BYTES,
                /* checksState= */ true));
    shard = cluster.shards.getFirst();
    IntStream.rangeClosed(1, BOX_COUNT).forEach(box -> createBox(box, "worker-" + box));
  }

  private void createBox(int box, String workerName) {
    String objectId = "box/" + box;
    assertThat(readField(box, "visitCount")).isZero();
    assertThat(
            cluster.sendRequest(
                ShardMap.createUniform(cluster.shards.size(), false).getShardId(objectId),
                new ShardRequest.MoveObject(objectId, workerName)))
        .isInstanceOf(ShardResponse.Done.class);
    cluster.runFor(Duration.ofMillis(300));
    initialEpochs = listEpochs();
  }

  private static int findBoxOfShard(int shardId) {
    return IntStream.rangeClosed(1, BOX_COUNT)
        .filter(box -> ShardMap.createUniform(2, false).getShardId("box/" + box) == shardId)
        .findFirst()
        .orElseThrow();
  }

  private static List<Integer> createLongRoute(int length) {
    return IntStream.range(0, length).mapToObj(index -> 1 + index % BOX_COUNT).toList();
  }

  private CompletableFuture<ObjectReply> startChain(String method, List<Integer> route) {
    return cluster.submitCall(
        "box/" + route.getFirst(), method, "{\"route\":" + route.subList(1, route.size()) + "}");
  }

  private long measureChainMicros() {
    cluster.runFor(Duration.ofMillis(100));
    long startMicros = cluster.getTimeMicros();
    awaitSuccess(startChain("call", createLongRoute(5)));
    return cluster.getTimeMicros() - startMicros;
  }

  private void waitForVisits(int expectedCount) {
    cluster.runFor(Duration.ofMillis(120));
    assertThat(cluster.getScriptLog()).as("turns that have run").hasSize(expectedCount);
  }

  /** Ends a stall by an election that keeps none of the uncommitted entries. */
  private void loseUncommittedEntries() {
    shard.addCommitDelay(-STALL_NANOS);
    shard.deposeLeader(1, 0);
    cluster.runUntil("a leader is elected", () -> shard.findLeaderName() != null);
  }

  private void assertVisitedOnceInOrder(int... boxes) {
    for (int index = 1; index < boxes.length; index++) {
      assertThat(
              List.of(readField(boxes[index], "visitCount"), readField(boxes[index], "received")))
          .as("visit count and nonce of box/%d", boxes[index])
          .containsExactly(1L, readField(boxes[index - 1], "sent"));
    }
  }

  private long readField(int box, String field) {
    return SimulatedClient.parseJson(
            awaitSuccess(cluster.submitCall("box/" + box, "getState", "{}")))
        .required(field)
        .longValue();
  }

  private byte[] awaitSuccess(CompletableFuture<ObjectReply> reply) {
    assertThat(cluster.waitFor(reply)).isInstanceOf(ObjectReply.Success.class);
    return ((ObjectReply.Success) reply.join()).result();
  }

  private long getRejectedRecordCount() {
    return ((ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus()))
        .rejectedRecordCount();
  }

  private Map<String, Long> listEpochs() {
    return cluster.listObjects(ShardRequest.ObjectFilter.ALL).stream()
        .map(ShardResponse.ObjectSummary::header)
        .collect(Collectors.toMap(ObjectHeader::objectId, ObjectHeader::epoch));
  }

  private List<String> listReloadedObjects() {
    return listEpochs().entrySet().stream()
        .filter(entry -> !entry.getValue().equals(initialEpochs.get(entry.getKey())))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}
