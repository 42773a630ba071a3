package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Commands and ticks share an executor that has too little time for both. */
class TimeShareTest extends ScriptedClusterTestBase {
  private static final String BOX_SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        tickIntervalMs: 2000,
        init: () => ({ count: 0, targets: [] }),
        tick(ctx) {
          ctx.state.count++;
          for (const target of ctx.state.targets) ctx.send(target, "touch");
        },
        methods: { start(ctx, { targets }) { ctx.state.targets = targets; } },
        queries: { getCount: (ctx) => ctx.state.count },
      });
      """;
  private static final String LEAF_SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        methods: {
          touch() {},
          ping() {},
          delegate: (ctx) => ctx.call(`${ctx.id}-peer`, "writeNestedLog"),
          delegateTo: (ctx, target) => ctx.call(target, "writeNestedLog"),
          runJob(ctx) { console.log("slow"); ctx.send(ctx.id, "runJob"); },
          writeNestedLog() { console.log("slow"); },
          flood(ctx) {
            for (let index = 0; index < 6_000; index++) ctx.send(`leaf/${index % 30}`, "touch");
          },
          sendAll(ctx, { targets, method, count }) {
            while (count-- > 0) ctx.send(targets, method);
          },
          sendSlowMessage(ctx) { ctx.send(["leaf/slow", "box/slow"], "writeLog"); },
          writeLog() { console.log("slow"); },
          async relay(ctx, { index }) {
            if (index < 4) await ctx.call(`leaf/relay-${index}`, "relay", { index: index + 1 });
          },
        },
      });
      """;
  private static final int BOX_COUNT = 100;
  private static final int LEAF_COUNT = 1_000;
  private static final int OVERLOADED_LEAF_COUNT = 20;

  private int slowTurnCount;

  TimeShareTest() {
    super(Map.of("scripts/box.js", BOX_SCRIPT, "scripts/leaf.js", LEAF_SCRIPT));
  }

  @Test
  void chainOfACommandOvertakesABacklogOfTickMessages() {
    IntStream.range(0, 4).forEach(index -> callMethod("leaf/relay-" + index, "touch", "{}"));
    IntStream.range(0, LEAF_COUNT)
        .mapToObj(index -> submitCall("leaf/" + index, "touch", "{}"))
        .toList()
        .forEach(cluster::waitFor);
    int fanOut = 50;
    for (int box = 0; box < BOX_COUNT; box++) {
      String targets =
          IntStream.range(box * fanOut, (box + 1) * fanOut)
              .mapToObj(index -> "'leaf/" + index % LEAF_COUNT + "'")
              .collect(Collectors.joining(","));
      callMethod("box/" + box, "start", "{'targets':[" + targets + "]}");
    }
    callMethod("leaf/root", "relay", "{'index':0}");
    getExecutorThread().setTurnCostNanos(Scheduler.MILLISECOND);

    for (int count = 0; count < 10; count++) {
      cluster.runFor(Duration.ofMillis(500));
      long startMicros = cluster.getTimeMicros();
      String result = callMethod("leaf/root", "relay", "{'index':0}");
      assertThat(cluster.getTimeMicros() - startMicros)
          .as("duration of 9 turns")
          .isLessThan(200_000);
      assertThat(result).isEqualTo("null");
    }
  }

  @Test
  void ticksKeepTheirShareBesideABacklogOfCommands() {
    IntStream.range(0, BOX_COUNT)
        .forEach(box -> callMethod("box/" + box, "start", "{'targets':[]}"));
    long initialCount = countTicks(0);
    getExecutorThread().setTurnCostNanos(Scheduler.MILLISECOND);
    int[] answerCount = {0};
    IntStream.range(0, 100).forEach(index -> repeatCall("leaf/" + index, () -> answerCount[0]++));
    cluster.runFor(Duration.ofSeconds(10));

    assertThat(answerCount[0]).as("answered commands").isGreaterThan(1_000);
    assertThat(countTicks(0) - initialCount).as("ticks in 10 s").isGreaterThanOrEqualTo(4);
  }

  @Test
  void overloadOfOneMethodRejectsNoCallOfAnother() {
    int[] rejectionCount = startOverload();

    for (int index = 0; index < OVERLOADED_LEAF_COUNT; index++) {
      int initialCount = rejectionCount[0];
      assertThat(callMethod("leaf/" + index, "ping", "{}")).isEqualTo("null");
      cluster.runFor(Duration.ofSeconds(2));
      assertThat(rejectionCount[0]).as("rejections of touch").isGreaterThan(initialCount);
    }
  }

  @Test
  void inspectionOvertakesTheCallsOfOtherObjects() {
    IntStream.range(0, 100).forEach(index -> callMethod("leaf/" + index, "touch", "{}"));
    getExecutorThread().setTurnCostNanos(2 * Scheduler.MILLISECOND);
    List<CompletableFuture<ObjectReply>> replies =
        IntStream.range(0, 100)
            .mapToObj(index -> submitCall("leaf/" + index, "touch", "{}"))
            .toList();

    ObjectReply inspection =
        cluster.waitFor(
            cluster.submitRequest("leaf/99", CallMode.READ, new ObjectRequest.Inspect()));

    assertThat(inspection).isInstanceOf(ObjectReply.Success.class);
    assertThat(replies.get(99)).isDone();
    assertThat(replies.get(98)).isNotDone();
  }

  @Test
  void objectWithShortTurnsGetsAsMuchTimeAsOneWithLongTurns() {
    callMethod("leaf/hot", "ping", "{}");
    setTurnCosts(Scheduler.MILLISECOND / 2, 200 * Scheduler.MILLISECOND);
    IntStream.range(0, 20).forEach(_ -> submitCall("leaf/slow", "writeLog", "{}"));
    long startMicros = cluster.getTimeMicros();

    IntStream.range(0, 200)
        .mapToObj(_ -> submitCall("leaf/hot", "ping", "{}"))
        .toList()
        .forEach(reply -> assertThat(awaitOutcome(reply)).isEqualTo("null"));

    assertThat(cluster.getTimeMicros() - startMicros).isBetween(400_000L, 2_000_000L);
  }

  @Test
  void objectsWithoutBacklogDoNotReduceTheShareOfOneWithShortTurns() {
    List<String> lightIds =
        IntStream.range(0, 50).mapToObj(index -> "'leaf/" + index + "'").toList();
    String broadcast = "{'targets':" + lightIds + ",'method':'touch','count':1}";
    callMethod("leaf/room", "sendAll", broadcast);
    List.of("hot", "slow").forEach(name -> callMethod("leaf/" + name, "touch", "{}"));
    setTurnCosts(Scheduler.MILLISECOND / 10, 100 * Scheduler.MILLISECOND);
    callMethod("leaf/a", "sendAll", "{'targets':'leaf/slow','method':'writeLog','count':100}");
    callMethod("leaf/b", "sendAll", "{'targets':'leaf/hot','method':'ping','count':5000}");

    // With a third of the time, those turns need about 2 s.
    for (int index = 0; index < 80; index++) {
      submitCall("leaf/room", "sendAll", broadcast);
      cluster.runFor(Duration.ofMillis(50));
    }

    assertThat(cluster.workers.get("worker-0").executor.getStatus().queuedInputCount())
        .isLessThan(500);
  }

  @Test
  void oneLongTurnDoesNotProlongTheVisitOfEveryBusyObject() {
    IntStream.range(0, 30).forEach(index -> callMethod("leaf/" + index, "touch", "{}"));
    List.of("slow", "idle").forEach(name -> callMethod("leaf/" + name, "touch", "{}"));
    setTurnCosts(2 * Scheduler.MILLISECOND, 200 * Scheduler.MILLISECOND);
    callMethod("leaf/source", "flood", "{}");
    callMethod("leaf/source", "sendSlowMessage", "{}");

    for (int count = 0; count < 10; count++) {
      long startMicros = cluster.getTimeMicros();
      cluster.waitFor(
          cluster.submitRequest("leaf/idle", CallMode.READ, new ObjectRequest.Inspect()));
      assertThat(cluster.getTimeMicros() - startMicros).isLessThan(1_500_000);
    }
  }

  @Test
  void overloadByNestedCallsRejectsTheMethodThatMakesThem() {
    IntStream.range(0, OVERLOADED_LEAF_COUNT)
        .forEach(index -> callMethod("leaf/" + index, "delegate", "{}"));
    setTurnCosts(Scheduler.MILLISECOND / 100, 40 * Scheduler.MILLISECOND);
    List<CompletableFuture<ObjectReply>> nestedReplies = new ArrayList<>();
    List<CompletableFuture<ObjectReply>> directReplies = new ArrayList<>();

    // The nested calls need twice the capacity, and the direct ones 8% of it.
    for (int index = 0; index < 1_000; index++) {
      String objectId = "leaf/" + index % OVERLOADED_LEAF_COUNT;
      nestedReplies.add(submitCall(objectId, "delegate", "{}"));
      if (index % 25 == 0) {
        directReplies.add(submitCall(objectId, "writeLog", "{}"));
      }
      cluster.runFor(Duration.ofMillis(20));
    }

    assertThat(directReplies)
        .map(cluster::waitFor)
        .hasOnlyElementsOfType(ObjectReply.Success.class);
    assertThat(nestedReplies)
        .map(cluster::waitFor)
        .hasAtLeastOneElementOfType(ObjectReply.Failure.class);
  }

  @Test
  void overloadByChainsOfAnotherExecutorFailsNoOtherMethod() {
    // The nested calls need twice the capacity, and the direct ones 8% of it.
    assertThat(runRemoteChains(Duration.ofMillis(20), 1_000))
        .map(this::awaitOutcome)
        .containsOnly("null");
  }

  @Test
  void eightfoldOverloadByChainsOfAnotherExecutorFailsNoOtherMethod() {
    assertThat(runRemoteChains(Duration.ofMillis(5), 3_000))
        .map(this::awaitOutcome)
        .containsOnly("null");
  }

  @Test
  void tenfoldOverloadByChainsOfAnotherExecutorFailsNoOtherMethod() {
    assertThat(runRemoteChains(Duration.ofMillis(4), 3_000))
        .map(this::awaitOutcome)
        .containsOnly("null");
  }

  @Test
  void twentyfoldOverloadByChainsOfAnotherExecutorFailsNoOtherMethod() {
    assertThat(runRemoteChains(Duration.ofMillis(2), 3_000))
        .map(this::awaitOutcome)
        .containsOnly("null");
  }

  @Test
  void hubStaysBusyWhileTheRootsOfItsCallsAreStopped() {
    int rootCount = 200;
    IntStream.range(0, rootCount).forEach(index -> callMethod("leaf/" + index, "touch", "{}"));
    // A send has no latency that would make the gateway limit it.
    String arguments = "{'targets':'leaf/hub','method':'writeLog','count':1}";
    cluster.startNode("worker-1");
    cluster.runFor(Duration.ofSeconds(1));
    callMethod("leaf/hub", "touch", "{}");
    setTurnCosts(Scheduler.MILLISECOND / 100, 10 * Scheduler.MILLISECOND);

    // For 20 s, three times the capacity of 100 calls a second.
    for (int index = 0; index < 6_000; index++) {
      submitCall("leaf/" + index % rootCount, "sendAll", arguments);
      cluster.runFor(Duration.ofSeconds(1).dividedBy(300));
    }

    assertThat(slowTurnCount).as("turns of the hub").isGreaterThan(1_900);
  }

  @Test
  void overloadByOneCommandDoesNotStopSameMethodOfOtherObjects() {
    setTurnCosts(Scheduler.MILLISECOND / 100, 50 * Scheduler.MILLISECOND);
    callMethod("leaf/bob", "touch", "{}");
    String jobIds =
        IntStream.range(0, 40).mapToObj(index -> "'leaf/job-" + index + "'").toList().toString();
    submitCall("leaf/ann", "sendAll", "{'targets':" + jobIds + ",'method':'runJob','count':1}");
    List<CompletableFuture<ObjectReply>> otherReplies = new ArrayList<>();
    List<CompletableFuture<ObjectReply>> ownReplies = new ArrayList<>();
    for (int index = 0; index < 18; index++) {
      otherReplies.add(
          submitCall("leaf/bob", "sendAll", "{'targets':'leaf/job-0','method':'touch','count':1}"));
      ownReplies.add(submitCall("leaf/ann", "sendAll", "{'count':0}"));
      cluster.runFor(Duration.ofSeconds(2));
    }

    assertThat(otherReplies).map(this::awaitOutcome).containsOnly("null");
    // Rejecting the command that began the jobs does not end them, so it must cease.
    assertThat(ownReplies)
        .map(this::awaitOutcome)
        .contains("leaf/ann: too many calls are waiting")
        .endsWith("null", "null");
  }

  /**
   * Overloads worker-0 from worker-1. Returns the replies of a direct and a remote light method.
   */
  private List<CompletableFuture<ObjectReply>> runRemoteChains(Duration interval, int callCount) {
    cluster.startNode("worker-1");
    cluster.runFor(Duration.ofSeconds(1));
    List<String> targetIds =
        IntStream.range(0, 100)
            .mapToObj(index -> "leaf/" + index)
            .filter(objectId -> !createsOnSecondWorker(objectId))
            .limit(OVERLOADED_LEAF_COUNT)
            .toList();
    List<String> rootIds =
        IntStream.range(0, 40)
            .mapToObj(index -> "leaf/root-" + index)
            .filter(this::createsOnSecondWorker)
            .toList();
    setTurnCosts(Scheduler.MILLISECOND / 100, 40 * Scheduler.MILLISECOND);
    List<CompletableFuture<ObjectReply>> replies = new ArrayList<>();
    for (int index = 0; index < callCount; index++) {
      String objectId = targetIds.get(index % OVERLOADED_LEAF_COUNT);
      String rootId = rootIds.get(index % rootIds.size());
      submitCall(rootId, "delegateTo", "'" + objectId + "'");
      if (index * interval.toMillis() % 500 == 0) {
        replies.add(submitCall(objectId, "writeLog", "{}"));
        replies.add(
            submitCall(
                rootId, "sendAll", "{'targets':'" + objectId + "','method':'ping','count':1}"));
      }
      cluster.runFor(interval);
    }
    return replies;
  }

  private boolean createsOnSecondWorker(String objectId) {
    callMethod(objectId, "touch", "{}");
    return awaitOutcome(cluster.submitRequest(objectId, CallMode.READ, new ObjectRequest.Inspect()))
        .contains("worker-1");
  }

  /** A turn that writes to the script log takes {@code slowTurnNanos} longer. */
  private void setTurnCosts(long turnNanos, long slowTurnNanos) {
    for (SimulatedWorker worker : cluster.workers.values()) {
      SimulatedThread thread = worker.executorThread;
      thread.setTurnCostNanos(turnNanos);
      thread.setClockListener(
          () -> {
            if (!cluster.getScriptLog().isEmpty()) {
              cluster.getScriptLog().clear();
              slowTurnCount++;
              thread.stallTask(slowTurnNanos);
            }
          });
    }
  }

  /** Sends calls of {@code touch} at a multiple of the capacity, and counts their rejections. */
  private int[] startOverload() {
    IntStream.range(0, OVERLOADED_LEAF_COUNT)
        .forEach(index -> callMethod("leaf/" + index, "touch", "{}"));
    getExecutorThread().setTurnCostNanos(20 * Scheduler.MILLISECOND);
    int[] rejectionCount = {0};
    cluster.scheduler.scheduleWhile(
        200 * Scheduler.MILLISECOND,
        () -> {
          for (int index = 0; index < OVERLOADED_LEAF_COUNT; index++) {
            submitCall("leaf/" + index, "touch", "{}")
                .thenAccept(
                    reply -> rejectionCount[0] += reply instanceof ObjectReply.Failure ? 1 : 0);
          }
          return true;
        });
    cluster.runFor(Duration.ofSeconds(10));
    return rejectionCount;
  }

  private void repeatCall(String objectId, Runnable onAnswer) {
    submitCall(objectId, "touch", "{}")
        .thenRun(
            () -> {
              onAnswer.run();
              cluster.scheduler.schedule(0, () -> repeatCall(objectId, onAnswer));
            });
  }

  private long countTicks(int box) {
    return Long.parseLong(callMethod("box/" + box, "getCount", "{}"));
  }
}
