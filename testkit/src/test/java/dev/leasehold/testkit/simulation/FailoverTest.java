package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.simulation.SimulatedNetwork.Direction;
import dev.leasehold.worker.executor.ExecutorLimits;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Leases, preloading and placement, in simulated time. */
class FailoverTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        tick() {},
        methods: {
          fill(ctx, { length }) { ctx.state.text = "x".repeat(length); return ctx.state.count = 0; },
          increment(ctx) { return ++ctx.state.count; },
          stop: (ctx) => ctx.stopTicks(),
          async incrementTwice(ctx, target) {
            const first = ++ctx.state.count;
            await ctx.call(target, "increment");
            return [first, ++ctx.state.count];
          },
        },
      });
      """;
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(List.of(Map.of("scripts/orc.js", SCRIPT)));
  private static final String VICTIM = "worker-3";

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, WORLD, new SimulatedCluster.Options(3, 1, 4, 500_000, ExecutorLimits.DEFAULT));

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void sendsLogsOfKilledWorkerBeforeItsLeaseExpires() {
    createObjects(400, 5_000);
    List<String> objectIds = listObjects(VICTIM);
    awaitResult(cluster.submitCall(objectIds.getFirst(), "fill", "{\"length\":3000000}"));

    long startMicros = cluster.getTimeMicros();
    cluster.killNode(VICTIM);
    cluster.runFor(Duration.ofMillis(110));
    assertThat(listObjects(VICTIM)).isEqualTo(objectIds);
    long sentBytes = cluster.network.getSentBytes();

    assertThat(incrementAll(objectIds)).containsOnly("1");
    assertThat(cluster.getTimeMicros() - startMicros).isLessThan(200_000);
    assertThat(cluster.network.getSentBytes() - sentBytes).isLessThan(500L * objectIds.size());
  }

  @Test
  void keepsObjectsOnWorkerWhoseConnectionsAreReset() {
    createObjects(40, 10);
    List<String> objectIds = listObjects(VICTIM);

    // The interval shifts each reset to another phase of the renewals.
    for (int resetCount = 0; resetCount < 8; resetCount++) {
      cluster.network.closeConnections(cluster.getProcess(VICTIM));
      cluster.runFor(Duration.ofMillis(2_009));
    }

    assertThat(countExpiredRegistrations()).isZero();
    assertThat(listObjects(VICTIM)).isEqualTo(objectIds);
  }

  @Test
  void exportsTheStepsOfTheMostRecentFailover() {
    createObjects(40, 10);
    MeterRegistry meters = cluster.getProcess(findLeaderName()).meters;
    ToDoubleFunction<String> readSeconds =
        step ->
            meters
                .get("leasehold.failover.step.seconds")
                .tags("step", step, "edge", "first")
                .gauge()
                .value();
    assertThat(readSeconds.applyAsDouble("suspected")).isNaN();

    for (String victim : List.of(VICTIM, "worker-2")) {
      double signalSeconds = cluster.getProcess(findLeaderName()).getTimeMillis() / 1e3;
      cluster.killNode(victim);
      cluster.runFor(Duration.ofSeconds(5));

      assertThat(
              Stream.of(
                      "suspected",
                      "successor_chosen",
                      "expiry_proposed",
                      "expiry_applied",
                      "grant_sent")
                  .map(step -> readSeconds.applyAsDouble(step) - signalSeconds)
                  .toList())
          .isSorted()
          .allMatch(seconds -> seconds >= 0 && seconds < 0.5);
    }
  }

  @Test
  void exportsTheStepsOfALeadersFailover() {
    createObjects(40, 10);
    double signalSeconds = cluster.getProcess(findLeaderName()).getTimeMillis() / 1e3;

    cluster.killNode(findLeaderName());
    cluster.runFor(Duration.ofSeconds(5));

    MeterRegistry meters = cluster.getProcess(findLeaderName()).meters;
    assertThat(Stream.of("elected", "inputs_queued", "executor_reattached"))
        .map(
            step ->
                meters.get("leasehold.failover.step.seconds").tags("step", step, "edge", "last"))
        .map(search -> search.gauge().value() - signalSeconds)
        .isSorted()
        .allMatch(seconds -> seconds >= 0 && seconds < 5);
  }

  @Test
  void followersSendTheLogs() {
    createObjects(400, 5_000);
    List<String> objectIds = listObjects(VICTIM);
    long leaderBytes = cluster.network.getSentBytes(findLeaderName());

    cluster.killNode(VICTIM);

    assertThat(incrementAll(objectIds)).containsOnly("1");
    assertThat(cluster.network.getSentBytes(findLeaderName()) - leaderBytes)
        .as("bytes from the leader")
        .isLessThan(1_000L * objectIds.size());
  }

  @Test
  void skipsFollowerThatIsSilent() {
    assertFailoverWithoutFollowers(cluster::pauseNode, _ -> {});
  }

  @Test
  void skipsFollowerThatIsBehind() {
    assertFailoverWithoutFollowers(
        name -> cluster.network.block(List.of(new Direction(findLeaderName(), name))), _ -> {});
  }

  @Test
  void skipsFollowerThatDiesWithOpenRequests() {
    assertFailoverWithoutFollowers(cluster::pauseNode, cluster::killNode);
  }

  /** Applies one fault to a follower before the last writes, and one during the preloading. */
  private void assertFailoverWithoutFollowers(
      Consumer<String> earlyFault, Consumer<String> lateFault) {
    createObjects(40, 5_000);
    List<String> objectIds = listObjects(VICTIM);
    String leaderName = findLeaderName();
    List<String> followers =
        cluster.storeNames.stream().filter(name -> !name.equals(leaderName)).toList();
    // The last follower keeps the quorum, but no worker hears from it.
    cluster.network.block(
        cluster.workers.keySet().stream()
            .map(worker -> new Direction(followers.getLast(), worker))
            .toList());
    earlyFault.accept(followers.getFirst());
    assertThat(incrementAll(objectIds)).containsOnly("1");
    cluster.killNode(VICTIM);
    cluster.runFor(Duration.ofMillis(100));
    lateFault.accept(followers.getFirst());

    List<CompletableFuture<ObjectReply>> replies =
        objectIds.stream().map(id -> cluster.submitCall(id, "increment", "{}")).toList();
    cluster.runFor(Duration.ofMillis(400));
    assertThat(replies).as("failover within 500 ms").allMatch(CompletableFuture::isDone);
    assertThat(replies.stream().map(this::awaitResult)).containsOnly("2");
  }

  @Test
  void resumesSuspendedHandlerFromPreloadedLog() {
    createObjects(8, 100_000);
    String objectId = listObjects(VICTIM).getFirst();
    String target = listObjects("worker-2").getFirst();
    cluster.pauseNode("worker-2");
    CompletableFuture<ObjectReply> suspended =
        cluster.submitCall(objectId, "incrementTwice", '"' + target + '"');
    assertThat(incrementAll(List.of(objectId))).containsOnly("2");

    cluster.killNode(VICTIM);
    cluster.resumeNode("worker-2");

    assertThat(awaitResult(suspended)).isEqualTo("[1,3]");
  }

  @Test
  void replacesSilentWorkerAfterOneSecond() {
    createObjects(40, 5_000);
    List<String> objectIds = listObjects(VICTIM);

    long startMicros = cluster.getTimeMicros();
    cluster.pauseNode(VICTIM);

    assertThat(incrementAll(objectIds)).containsOnly("1");
    assertThat(cluster.getTimeMicros() - startMicros).isBetween(900_000L, 1_050_000L);
  }

  @Test
  void replacesWorkerThatDiesWithTheLeader() {
    createObjects(40, 5_000);
    List<String> objectIds = listObjects(VICTIM);
    String leaderName = findLeaderName();
    cluster.killNode(VICTIM);
    cluster.killNode(leaderName);
    cluster.shards.getFirst().deposeLeader(1);
    cluster.runUntil("a leader is elected", () -> findLeaderName() != null);

    long startMicros = cluster.getTimeMicros();
    assertThat(incrementAll(listObjects("worker-1"))).containsOnly("1");
    assertThat(cluster.getTimeMicros() - startMicros).isLessThan(100_000);
    assertThat(incrementAll(objectIds)).containsOnly("1");
    assertThat(cluster.getTimeMicros() - startMicros).isBetween(1_000_000L, 1_100_000L);
  }

  @Test
  void keepsObjectsOnWorkerWhosePausesGrowGradually() {
    createObjects(40, 5_000);
    List<String> objectIds = listObjects(VICTIM);

    for (int pauseMillis : List.of(850, 1_700)) {
      cluster.pauseNode(VICTIM);
      cluster.runFor(Duration.ofMillis(pauseMillis));
      cluster.resumeNode(VICTIM);
      long startMicros = cluster.getTimeMicros();
      incrementAll(objectIds);
      assertThat(cluster.getTimeMicros() - startMicros).isLessThan(30_000);
      cluster.runFor(Duration.ofMillis(200));
    }

    assertThat(countExpiredRegistrations()).isZero();
    cluster.killNode(VICTIM);
    assertThat(incrementAll(objectIds)).containsOnly("3");
  }

  @Test
  void expiresNobodyAfterMostWorkersWereSilentTogether() {
    createObjects(40, 10);
    List<String> names = List.of("worker-1", "worker-2", "worker-3");
    names.forEach(cluster::pauseNode);
    cluster.runFor(Duration.ofMillis(1_300));
    for (String name : names) {
      cluster.resumeNode(name);
      cluster.runFor(Duration.ofMillis(200));
    }

    assertThat(countExpiredRegistrations()).isZero();
  }

  @Test
  void ignoresPreloadedLogThatALateBatchHasOutdated() {
    createObjects(40, 10);
    List<String> objectIds = listObjects(VICTIM);
    List<Direction> toLeader = List.of(new Direction(VICTIM, findLeaderName()));
    cluster.workers.get(VICTIM).renewer.close();
    cluster.network.block(toLeader);
    CompletableFuture<ObjectReply> delayed =
        cluster.submitCall(objectIds.getFirst(), "increment", "{}");
    cluster.runFor(Duration.ofMillis(550));
    // The batch must arrive before the expiry.
    cluster.network.unblock(toLeader, 100 * Scheduler.MILLISECOND);

    assertThat(awaitResult(delayed)).isEqualTo("1");
    assertThat(countExpiredRegistrations()).isZero();
    assertThat(incrementAll(objectIds).getFirst()).as("count after the failover").isEqualTo("2");
  }

  @Test
  void deposedLeaderExtendsNoLeasePastItsExpiry() {
    createObjects(40, 10);
    String leaderName = findLeaderName();
    cluster.network.block(
        cluster.storeNames.stream()
            .filter(name -> !name.equals(leaderName))
            .flatMap(
                name -> Stream.of(new Direction(name, leaderName), new Direction(name, VICTIM)))
            .toList());
    cluster.shards.getFirst().deposeLeader(1_000 * Scheduler.SECOND);
    cluster.runFor(Duration.ofMillis(1_200));

    assertThat(countExpiredRegistrations()).isOne();
    assertThat(cluster.workers.get(VICTIM).executor.hasValidLease(0))
        .as("expired lease is valid")
        .isFalse();
  }

  @Test
  void spreadsFailoverInsteadOfFillingNewWorker() {
    createObjects(4_000, 10);
    cluster.startNode("worker-4");
    cluster.runFor(Duration.ofMillis(300));
    cluster.killNode(VICTIM);
    cluster.runFor(Duration.ofMillis(500));

    assertThat(listObjects(VICTIM)).isEmpty();
    assertThat(listObjects("worker-4")).hasSizeBetween(200, 450);
  }

  @Test
  void givesNoFailoverToAColdWorkerAmongWarmOnes() {
    createObjects(400, 10);
    cluster.runFor(Duration.ofSeconds(30));
    cluster.startNode("worker-4");
    cluster.runFor(Duration.ofSeconds(3));
    List<String> objectIds = listObjects(VICTIM);
    cluster.killNode(VICTIM);

    incrementAll(objectIds);

    assertThat(listObjects("worker-4")).isNotEmpty().doesNotContainAnyElementsOf(objectIds);
  }

  @Test
  void preparesIdleObjectsButGrantsThemOnlyForACall() {
    createObjects(40, 100_000);
    List<String> objectIds = stopTicks(listObjects(VICTIM));
    cluster.killNode(VICTIM);
    cluster.runFor(Duration.ofMillis(600));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE))
        .hasSize(40 - objectIds.size());

    long sentBytes = cluster.network.getSentBytes();
    assertThat(incrementAll(objectIds)).containsOnly("1");

    assertThat(cluster.network.getSentBytes() - sentBytes)
        .as("bytes after the calls")
        .isLessThan(2_000L * objectIds.size());
  }

  @Test
  void forgetsTheFailoverOfAnObjectThatWritesNothingAfterIt() {
    createObjects(40, 10);
    List<String> objectIds = stopTicks(listObjects(VICTIM));
    cluster.killNode(VICTIM);
    incrementAll(objectIds);

    cluster.runFor(Duration.ofSeconds(5));

    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE))
        .hasSize(40)
        .allMatch(object -> object.header().failureCount() == 0);
  }

  /** The lease has run out when the connections close, and no log can be read to return credit. */
  @Test
  void passesAllObjectsAtOnceAfterALateSuspicion() {
    createObjects(16_000, 10);
    assertThat(listObjects(VICTIM)).hasSizeGreaterThan(3_500);
    cluster.pauseNode(VICTIM);
    cluster.runFor(Duration.ofMillis(300));
    cluster.network.block(
        cluster.storeNames.stream()
            .filter(name -> !name.equals(findLeaderName()))
            .flatMap(
                name -> cluster.workers.keySet().stream().map(peer -> new Direction(name, peer)))
            .toList());

    cluster.killNode(VICTIM);
    cluster.runFor(Duration.ofMillis(20));

    var status = (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
    assertThat(status.expiredRegistrationCount()).isOne();
    assertThat(status.unownedObjectCount()).isZero();
  }

  private List<String> stopTicks(List<String> objectIds) {
    objectIds.forEach(objectId -> awaitResult(cluster.submitCall(objectId, "stop", "{}")));
    return objectIds;
  }

  @Test
  void leavesObjectsForWorkersThatRestartLater() {
    createObjects(4_000, 10);
    List<String> names = List.copyOf(cluster.workers.keySet());
    names.forEach(cluster::killNode);
    cluster.runFor(Duration.ofSeconds(3));
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(listObjects("worker-0")).hasSizeBetween(1_000, 1_300);

    cluster.startNode("worker-1");
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(listObjects("worker-1")).hasSizeGreaterThan(1_000);
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).hasSize(4_000);
  }

  private void createObjects(int objectCount, int textLength) {
    IntStream.range(0, objectCount)
        .mapToObj(
            index -> cluster.submitCall("orc/" + index, "fill", "{\"length\":" + textLength + "}"))
        .toList()
        .forEach(this::awaitResult);
    cluster.runFor(Duration.ofSeconds(1));
  }

  private List<String> incrementAll(List<String> objectIds) {
    List<CompletableFuture<ObjectReply>> replies =
        objectIds.stream()
            .map(objectId -> cluster.submitCall(objectId, "increment", "{}"))
            .toList();
    return replies.stream().map(this::awaitResult).toList();
  }

  private String awaitResult(CompletableFuture<ObjectReply> pending) {
    ObjectReply reply = cluster.waitFor(pending);
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return new String(((ObjectReply.Success) reply).result(), UTF_8);
  }

  private List<String> listObjects(String workerName) {
    return cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE).stream()
        .filter(object -> workerName.equals(object.workerName()))
        .map(object -> object.header().objectId())
        .toList();
  }

  private String findLeaderName() {
    return cluster.shards.getFirst().findLeaderName();
  }

  private long countExpiredRegistrations() {
    return ((ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus()))
        .expiredRegistrationCount();
  }
}
