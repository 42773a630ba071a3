package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import dev.leasehold.protocol.shard.GatewayMessage.Verdict;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.simulation.SimulatedNetwork.Direction;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Link;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Unlogged queries, and calls that time out. {@code box/n} begins on {@code worker-n}. */
class ClientRequestTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ count: 0 }),
        methods: {
          add: (ctx, { amount }) => (ctx.state.count += amount),
          roll: (ctx) => (ctx.state.count = Math.random()),
          shout: (ctx) => ctx.emit("text", "x".repeat(60_000)),
          flood(ctx, { count }) {
            for (let index = 0; index < count; index++) ctx.send("box/1", "add", { amount: 1 });
          },
        },
        queries: {
          async sum(ctx, { path = [] }) {
            const rest = path.length === 0 ? 0 : await ctx.call(`box/${path[0]}`, "sum", { path: path.slice(1) });
            return ctx.state.count + rest;
          },
          race: (ctx) => Promise.race([1, 2].map((index) => ctx.call(`box/${index}`, "sum", {}))),
          getBoth: (ctx) => Promise.all([1, 2].map((index) => ctx.call(`box/${index}`, "sum", {}))),
          getText: () => "x".repeat(500_000),
          async measureTexts(ctx) {
            const texts = await Promise.all(Array.from({ length: 10 }, () => ctx.call("box/1", "getText")));
            return texts.join("").length;
          },
        },
      });
      """;
  private static final SimulatedWorld WORLD =
      new SimulatedWorld(
          List.of(Map.of("scripts/box.js", SCRIPT), Map.of("scripts/box.js", SCRIPT)));

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, WORLD, new SimulatedCluster.Options(3, 1, 3, 500_000, ExecutorLimits.DEFAULT));
  private final SimulatedGroup shard = cluster.shards.getFirst();

  ClientRequestTest() {
    for (int index = 0; index < 3; index++) {
      awaitResult(add(index, (int) Math.pow(10, index)));
      cluster.sendRequest(0, new ShardRequest.MoveObject("box/" + index, "worker-" + index));
    }
    cluster.runFor(Duration.ofSeconds(1));
  }

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void logsNothingForNestedQueries() {
    int entryCount = shard.getCommittedCount();

    assertThat(awaitResult(sum(1, 2, 0, 1))).isEqualTo("122");

    cluster.runFor(Duration.ofMillis(100));
    assertThat(shard.getCommittedCount()).isEqualTo(entryCount);
  }

  @Test
  void passesFailureOfNestedQueryToClient() {
    assertThat(cluster.waitFor(sum(1, 9)))
        .isInstanceOfSatisfying(
            ObjectReply.Failure.class,
            failure -> assertThat(failure.message()).contains("box/9 does not exist"));
  }

  @Test
  void answersWithoutCallsThatWereNotAwaited() {
    cluster.pauseNode("worker-2");
    assertThat(awaitResult(cluster.submitCall("box/0", "race", "{}"))).isEqualTo("10");
    cluster.resumeNode("worker-2");

    assertThat(awaitResult(sum(2))).isEqualTo("101");
    assertThat(getStatus().sentMessageCount()).isZero();
  }

  @Test
  void runsQueryAgainWhoseWorkerDiesWhileItIsSuspended() {
    cluster.pauseNode("worker-2");
    CompletableFuture<ObjectReply> reply = sum(1, 2);
    cluster.runFor(Duration.ofMillis(20));
    cluster.killNode("worker-1");
    cluster.resumeNode("worker-2");

    assertThat(awaitResult(reply)).isEqualTo("111");
    assertThat(getStatus().sentMessageCount()).isZero();
  }

  @Test
  void runsSuspendedQueryAgainAfterDeploy() {
    cluster.pauseNode("worker-2");
    CompletableFuture<ObjectReply> reply = sum(1, 2);
    cluster.runFor(Duration.ofMillis(20));
    cluster.waitFor(cluster.deployNextRelease());
    cluster.resumeNode("worker-2");

    assertThat(awaitResult(reply)).isEqualTo("111");
  }

  @Test
  void logsQueryThatOutgrowsTheLeadersMemory() {
    assertThat(awaitResult(cluster.submitCall("box/0", "measureTexts", "{}"))).isEqualTo("5000000");
    assertThat(getStatus().sentMessageCount()).isEqualTo(20);
  }

  @Test
  void neverAnswersWithNestedVersionThatIsLost() {
    shard.addCommitDelay(Scheduler.SECOND);
    new RawGateway().sendCall(CallMode.WRITE, "add", "{\"amount\":5}");
    cluster.runFor(Duration.ofMillis(20));
    CompletableFuture<ObjectReply> reply = sum(1);
    cluster.runFor(Duration.ofMillis(50));
    cluster.killNode("worker-1");
    shard.deposeLeader(1, /* survivingCount= */ 0);
    shard.addCommitDelay(-Scheduler.SECOND);

    assertThat(awaitResult(reply)).as("sum without the lost write").isEqualTo("11");
  }

  @Test
  void runsQueryAgainWhoseNestedVersionAnotherEpochReuses() {
    RawGateway operator = new RawGateway();
    cluster.pauseNode("worker-2");
    shard.addCommitDelay(30 * Scheduler.MILLISECOND);
    operator.router.sendShardRequest(
        0, new ShardRequest.SetQuarantine("box/1", null), Duration.ofSeconds(1));
    cluster.runFor(Duration.ofMillis(5));
    CompletableFuture<ObjectReply> roll = cluster.submitCall("box/1", "roll", "{}");
    cluster.runFor(Duration.ofMillis(5));
    CompletableFuture<ObjectReply> reply = cluster.submitCall("box/0", "getBoth", "{}");
    String committedRoll = awaitResult(roll);
    cluster.resumeNode("worker-2");

    assertThat(getStatus().rejectedRecordCount()).isOne();
    assertThat(awaitResult(reply)).as("committed roll").isEqualTo("[" + committedRoll + ",100]");
  }

  @Test
  void deposedLeaderAnswersNoQuery() {
    String leaderName = shard.findLeaderName();
    cluster.network.block(
        cluster.storeNames.stream()
            .filter(name -> !name.equals(leaderName))
            .flatMap(
                name ->
                    Stream.of(leaderName, "worker-0", "worker-1")
                        .map(target -> new Direction(name, target)))
            .toList());
    shard.deposeLeader(1_000 * Scheduler.SECOND);

    CompletableFuture<ObjectReply> reply = sum(1);
    cluster.runFor(Duration.ofMillis(200));

    assertThat(reply).as("answer of a deposed leader").isNotDone();
  }

  @Test
  void nestedQueryFollowsSendsThatAreNotRoutedYet() {
    // The leader routes nothing early behind an uncommitted change of settings.
    shard.addCommitDelay(100 * Scheduler.MILLISECOND);
    cluster.changeSettings(cluster.getSettings());
    cluster.runFor(Duration.ofMillis(10));
    cluster.submitCall("box/0", "flood", "{\"count\":3}");

    assertThat(awaitResult(sum(1))).as("sum after the sends").isEqualTo("14");
  }

  @Test
  void nestedQueryFollowsSendsInABacklog() {
    cluster.pauseNode("worker-1");
    awaitResult(cluster.submitCall("box/0", "flood", "{\"count\":2000}"));
    CompletableFuture<ObjectReply> reply = sum(1);
    cluster.runFor(Duration.ofMillis(20));
    cluster.resumeNode("worker-1");

    assertThat(awaitResult(reply)).isEqualTo("2011");
  }

  @Test
  void doesNotStartCallThatHasTimedOutInAMailbox() {
    CompletableFuture<Boolean> fetch = new CompletableFuture<>();
    cluster.delayReleaseFetches("worker-1", fetch);
    cluster.waitFor(cluster.deployNextRelease());

    for (CompletableFuture<ObjectReply> reply : List.of(add(1, 5), sum(2, 1))) {
      assertThat(cluster.waitFor(reply))
          .isInstanceOfSatisfying(
              ObjectReply.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
    cluster.waitUntilIdle();
    fetch.complete(true);

    assertThat(awaitResult(sum(1))).as("sum without the withdrawn call").isEqualTo("11");
  }

  @Test
  void boundsTheAttemptsOfAWaitingCall() {
    RawGateway gateway = new RawGateway();
    cluster.pauseNode("worker-1");
    for (int count = 0; count < 20; count++) {
      gateway.sendCall(CallMode.WRITE, "add", "{\"amount\":5}");
    }
    cluster.runFor(Duration.ofMillis(20));
    assertThat(gateway.verdicts).hasSize(4).containsOnly(Verdict.OVERLOADED);
    cluster.resumeNode("worker-1");

    assertThat(awaitResult(sum(1))).isEqualTo("16");
    cluster.runUntil("all attempts are answered", () -> gateway.verdicts.size() == 20);
    assertThat(gateway.verdicts.subList(4, 20)).containsOnly(Verdict.REPLY);
  }

  @Test
  void reportsConflictOnlyWithACallThatHasUsedUpItsId() {
    RawGateway gateway = new RawGateway();
    cluster.pauseNode("worker-1");
    gateway.sendCall(CallMode.WRITE, "add", "{\"amount\":5}");
    gateway.sendCall(CallMode.WRITE, "add", "{\"amount\":6}");
    cluster.runFor(Duration.ofMillis(20));
    assertThat(gateway.verdicts).isEmpty();
    cluster.resumeNode("worker-1");

    cluster.runUntil("both calls are answered", () -> gateway.verdicts.size() == 2);
    assertThat(gateway.verdicts).containsExactly(Verdict.REPLY, Verdict.CALL_ID_CONFLICT);
  }

  @Test
  void boundsTheBuffersOfAGatewayThatDoesNotRead() {
    RawGateway gateway = new RawGateway();
    gateway.process.pause();
    for (int count = 0; count < 40; count++) {
      gateway.sendCall(CallMode.READ, "getText", "{}");
      cluster.runFor(Duration.ofMillis(10));
    }
    gateway.process.resume();
    assertThat(gateway.verdicts).hasSize(40).startsWith(Verdict.REPLY).endsWith(Verdict.OVERLOADED);

    gateway.link.send(new GatewayMessage.Subscribe(1, "box/1", Long.MAX_VALUE));
    gateway.process.pause();
    Stream.generate(() -> cluster.submitCall("box/1", "shout", "{}"))
        .limit(1_200)
        .forEach(this::awaitResult);
    gateway.process.resume();
    cluster.runFor(Duration.ofMillis(20));
    assertThat(gateway.wasClosed).isTrue();
    assertThat(gateway.eventCount).isBetween(1_000, 1_150);
  }

  /**
   * Sends requests for {@code box/1} under one call ID, without a gateway's own limits and retries.
   */
  private final class RawGateway implements Link.Listener {
    final SimulatedProcess process = new SimulatedProcess("gateway", cluster.scheduler, 0);
    final ClusterRouter router = new ClusterRouter(process, cluster.network, cluster.storeNames);
    final List<Verdict> verdicts = new ArrayList<>();
    Link link;
    int eventCount;
    boolean wasClosed;

    RawGateway() {
      router.start(_ -> this);
      cluster.runUntil("the link is open", () -> link != null);
    }

    void sendCall(CallMode mode, String method, String arguments) {
      CallKey key = new CallKey("service", "raw");
      Call call =
          Call.createInvocation(
              Role.SERVICE,
              "box/1",
              method,
              Arguments.parse(arguments.getBytes(UTF_8)),
              key,
              5_000);
      link.send(
          new GatewayMessage.Calls(
              List.of(
                  new GatewayMessage.CallRequest(
                      1,
                      "box/1",
                      mode,
                      key,
                      call.digest(),
                      call.timeoutMillis(),
                      cluster.getSettings().version(),
                      ObjectRequest.CODEC.encode(call.request()),
                      /* beginsNoChain= */ false))));
    }

    @Override
    public void onLinkOpened(int groupId, Link openedLink) {
      link = openedLink;
    }

    @Override
    public void onMessage(int groupId, Message message) {
      if (message instanceof GatewayMessage.Results results) {
        results.responses().forEach(response -> verdicts.add(response.verdict()));
        eventCount += results.events().size();
      }
    }

    @Override
    public void onLinkClosed(int groupId) {
      wasClosed = true;
    }
  }

  private CompletableFuture<ObjectReply> add(int index, int amount) {
    return cluster.submitCall("box/" + index, "add", "{\"amount\":" + amount + "}");
  }

  private CompletableFuture<ObjectReply> sum(Integer... path) {
    return cluster.submitCall("box/0", "sum", "{\"path\":" + List.of(path) + "}");
  }

  private String awaitResult(CompletableFuture<ObjectReply> pending) {
    ObjectReply reply = cluster.waitFor(pending);
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return new String(((ObjectReply.Success) reply).result(), UTF_8);
  }

  private ShardResponse.Status getStatus() {
    return (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
  }
}
