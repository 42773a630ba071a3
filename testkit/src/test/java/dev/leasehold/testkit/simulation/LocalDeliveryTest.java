package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/**
 * Messages between objects of one executor run in turn groups. {@code box/1} to {@code box/3} run
 * on {@code worker-1}, {@code box/9} on {@code worker-2}, and {@code worker-0} is the gateway.
 */
class LocalDeliveryTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";

      // A step is a tag to save, or an action with the steps that its target runs.
      async function run(ctx, { steps }) {
        for (const step of steps) {
          if (typeof step === "string") {
            // The console shows the turns that have run, whether or not they commit.
            console.log(step);
            ctx.state.tags.push(step.replace("RELEASE", "RELEASE_NUMBER"));
          } else if (step.call) {
            await ctx.call(`box/${step.call}`, "run", step);
          } else if (step.send) {
            ctx.send(step.send.map((box) => `box/${box}`), "run", step);
          } else if (step.copy) {
            ctx.state.tags.push(...(await ctx.call(`box/${step.copy}`, "getTags")));
          } else if (step.flood) {
            for (let index = 0; index < step.count; index++) ctx.send(`box/${step.flood}`, "count");
          } else if (step.sleep) {
            await ctx.sleep(step.sleep);
          } else if (step.saveCount) {
            ctx.state.tags.push(String(ctx.state.count));
          } else if (step.saveVersion) {
            ctx.state.tags.push(String(ctx.version));
          } else if (step.throwSurrogate) {
            throw new Error(String.fromCharCode(0xd83d));
          } else if (step.saveError) {
            const failure = await ctx.call(`box/${step.saveError}`, "run", step).catch((error) => error);
            ctx.state.tags.push(String(failure.message.isWellFormed()));
          } else if (step.abandon) {
            await Promise.race(step.abandon.map((part) => ctx.call(`box/${part.call}`, "run", part)));
            // A value that cannot be saved ends the handler, although a call is outstanding.
            ctx.state.alias = ctx.state.tags;
          } else if (step.pad) {
            ctx.emit("padded", "x".repeat(step.pad));
          }
        }
      }

      export default defineObject({
        init: () => ({ tags: [], count: 0 }),
        methods: {
          run,
          count: (ctx) => void ctx.state.count++,
          repeat(ctx, { count }) {
            if (++ctx.state.count < count) ctx.send(ctx.id, "repeat", { count });
          },
        },
        queries: { getTags: (ctx) => ctx.state.tags },
      });
      """;

  private static final String CALL_BOX_2 = "'a', {'call': 2, 'steps': ['b']}, 'c'";
  private static final long COMMIT_DELAY_NANOS = 20 * Scheduler.MILLISECOND;

  private static final SimulatedWorld WORLD =
      new SimulatedWorld(
          Stream.of("1", "2")
              .map(number -> Map.of("scripts/box.js", SCRIPT.replace("RELEASE_NUMBER", number)))
              .toList());

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          WORLD,
          new SimulatedCluster.Options(
              3,
              1,
              3,
              200_000,
              ExecutorLimits.DEFAULT,
              _ -> SimulatedCluster.LARGE_HEAP_BYTES,
              /* checksState= */ true));

  private final SimulatedGroup shard = cluster.shards.getFirst();

  LocalDeliveryTest() {
    for (int box : List.of(1, 2, 3, 9)) {
      runSteps(box, "");
      moveBox(box, box == 9 ? "worker-2" : "worker-1");
    }
    // The first commit after a grant permits local delivery.
    runSteps(1, "");
    shard.addCommitDelay(COMMIT_DELAY_NANOS);
  }

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  @Test
  void logsNoInnerMessageAndSurvivesTheWorker() {
    runSteps(1, "'a', {'call': 2, 'steps': ['b', {'call': 3, 'steps': ['c']}, 'd']}, 'e'");

    assertThat(cluster.getLocalMessageCount()).isEqualTo(4);
    assertThat(readStatus().sentMessageCount()).isZero();
    cluster.killNode("worker-1");
    assertThat(readTags(1, 2, 3)).isEqualTo("a,e b,d c");
  }

  @Test
  void replaysHandlersThatOutliveTheirGroup() {
    CompletableFuture<ObjectReply> reply =
        submitSteps(1, CALL_BOX_2 + ", {'call': 2, 'steps': ['d', {'sleep': 300}, 'e']}, 'f'");
    cluster.runFor(Duration.ofMillis(100));
    runSteps(1, "'x', {'call': 2, 'steps': ['y']}, 'z'");
    assertThat(cluster.getLocalMessageCount()).isEqualTo(5);

    cluster.killNode("worker-1");

    assertThat(cluster.waitFor(reply)).isInstanceOf(ObjectReply.Success.class);
    assertThat(readTags(1, 2)).isEqualTo("a,c,x,z,f b,d,y,e");
  }

  @Test
  void replaysHandlerThatReadAFailureWithAnUnpairedSurrogate() {
    CompletableFuture<ObjectReply> reply =
        submitSteps(1, "{'saveError': 2, 'steps': [{'throwSurrogate': 1}]}, {'sleep': 300}, 'end'");
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.getLocalMessageCount()).isEqualTo(2);

    cluster.killNode("worker-1");

    assertThat(cluster.waitFor(reply))
        .as("replayed handler")
        .isInstanceOf(ObjectReply.Success.class);
    assertThat(readTags(1)).isEqualTo("true,end");
  }

  @Test
  void reusesNoIdOfAHandlerThatEndedInItsGroup() {
    String slowCall = "{'call': 9, 'steps': [{'sleep': 600}]}";
    String localCall = "{'call': 2, 'steps': []}";
    assertThat(
            cluster.waitFor(submitSteps(1, "{'abandon': [%s, %s]}".formatted(slowCall, localCall))))
        .isInstanceOf(ObjectReply.Failure.class);
    assertThat(cluster.getLocalMessageCount()).isEqualTo(2);
    // The turn of box/9 can commit after the reply.
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.OPEN_WORK))
        .extracting(object -> object.header().objectId())
        .containsExactly("box/9");
    moveBox(1, "worker-2");

    runSteps(1, "{'call': 3, 'steps': [{'sleep': 1000}, 'awaited']}, {'copy': 3}");

    assertThat(readTags(1)).as("tags after a late response").isEqualTo("awaited");
  }

  @Test
  void countsVersionsAsWithLoggedMessages() {
    String steps = "{'saveVersion': 1}, {'copy': 3}, {'saveVersion': 1}, {'copy': 3}";
    runSteps(2, steps);
    assertThat(cluster.getLocalMessageCount()).isEqualTo(4);
    runSteps(9, steps);

    cluster.killNode("worker-1");
    runSteps(2, steps);
    runSteps(9, steps);

    assertThat(readTags(2)).isEqualTo(readTags(9)).isEqualTo("1,2,4,5");
  }

  @Test
  void rejectsGroupWhoseCalleeWasRevoked() {
    runAfterRevocation(2, CALL_BOX_2);

    assertThat(readTags(1, 2)).as("saved tags").isEqualTo("a,c b");
  }

  @Test
  void rejectsGroupWhoseFirstRecordFails() {
    runAfterRevocation(1, CALL_BOX_2);

    assertThat(readTags(1, 2)).as("saved tags").isEqualTo("a,c b");
  }

  @Test
  void rejectsGroupWhoseQueriedMemberWasRevoked() {
    runAfterRevocation(2, "{'copy': 2}");

    assertThat(readStatus().rejectedRecordCount()).as("rejected records").isEqualTo(2);
  }

  @Test
  void routesNothingFromAGroupThatWillBeRejected() {
    runAfterRevocation(2, "{'send': [9], 'steps': ['remote']}, {'call': 2, 'steps': []}");

    assertThat(listTurns()).as("turns that have run").containsExactly("remote");
  }

  @Test
  void keepsGroupsThroughAnElection() {
    CompletableFuture<ObjectReply> reply = submitSteps(1, CALL_BOX_2);
    cluster.runUntil("the group has run", () -> cluster.getLocalMessageCount() == 2);
    shard.deposeLeader(1, 0);

    assertThat(cluster.waitFor(reply)).isInstanceOf(ObjectReply.Success.class);
    assertThat(listTurns()).containsExactly("a", "b", "c");
    assertThat(readTags(1, 2)).isEqualTo("a,c b");
  }

  @Test
  void reloadsOtherMembersOfAFailedGroup() {
    CompletableFuture<?> fault =
        runInLocalTurn(
            () -> {
              throw new IllegalStateException("Injected by the test");
            });

    ObjectReply reply = cluster.waitFor(submitSteps(1, CALL_BOX_2));

    assertThat(fault).isDone();
    assertThat(readTags(1)).as("saved tags").isEqualTo("a");
    assertThat(((ObjectReply.Failure) reply).message())
        .as("reply")
        .contains("box/2 is quarantined");
  }

  @Test
  void startsNoLocalTurnAfterTheLeaseHasLapsed() {
    SimulatedThread thread = cluster.workers.get("worker-1").executorThread;
    CompletableFuture<?> fault = runInLocalTurn(() -> thread.stallTask(2 * Scheduler.SECOND));
    CompletableFuture<ObjectReply> reply = submitSteps(1, CALL_BOX_2);

    cluster.waitFor(fault);

    assertThat(listTurns()).as("turns that have run").containsExactly("a", "b");
    assertThat(cluster.waitFor(reply)).isInstanceOf(ObjectReply.Success.class);
  }

  @Test
  void followsEarlierLoggedMessage() {
    runSteps(1, "{'send': [2, 9], 'steps': ['first']}, {'send': [2], 'steps': ['second']}");

    assertOrderAt(2);
  }

  @Test
  void precedesLaterLoggedMessage() {
    runSteps(1, "{'send': [2], 'steps': ['first']}, {'send': [2, 9], 'steps': ['second']}");

    assertOrderAt(2);
  }

  @Test
  void followsMessagesInTheMailbox() {
    runSteps(
        9,
        "{'send': [1], 'steps': [{'send': [2], 'steps': ['second']}]}, {'send': [2], 'steps': ['first']}");

    assertOrderAt(2);
  }

  @Test
  void followsMessageThatItsCauseHasLogged() {
    runSteps(
        1,
        "{'send': [3, 9], 'steps': ['first']}, {'call': 2, 'steps': [{'send': [3], 'steps': ['second']}]}");

    assertOrderAt(3);
  }

  @Test
  void routesMessagesOfAGroupInTheOrderOfTheirTurns() {
    runSteps(
        1,
        "{'call': 2, 'steps': [{'send': [9], 'steps': ['first']}]}, {'send': [9], 'steps': ['second']}");

    assertOrderAt(9);
  }

  @Test
  void followsMessagesInTheLeadersBacklog() {
    runSteps(1, "{'flood': 2, 'count': 4000}");
    cluster.runFor(Duration.ofMillis(10));

    runSteps(1, "{'send': [2], 'steps': [{'saveCount': 1}]}");
    cluster.waitUntilIdle();

    assertThat(readTags(2)).as("messages before the last").isEqualTo("4000");
    cluster.runFor(Duration.ofMillis(200));
    assertThat(countLocalMessages(CALL_BOX_2)).as("local messages after the backlog").isEqualTo(2);
  }

  @Test
  void awaitsACommitAfterAGrant() {
    runSteps(9, "'loaded'");
    // The planner would separate four objects on one worker.
    moveBox(3, "worker-0");
    moveBox(9, "worker-1");
    readTags(9);

    assertThat(countLocalMessages("{'send': [9], 'steps': []}"))
        .as("first local messages")
        .isZero();
    assertThat(countLocalMessages("{'send': [9], 'steps': []}")).isOne();
  }

  @Test
  void awaitsACommitOnANewLink() {
    shard.deposeLeader(1, 0);
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(countLocalMessages("{'send': [2], 'steps': []}"))
        .as("first local messages")
        .isZero();
    assertThat(countLocalMessages("{'send': [2], 'steps': []}")).isOne();
  }

  @Test
  void runsCalleeOnTheActiveRelease() {
    cluster.waitFor(cluster.deployNextRelease());

    runSteps(1, "'RELEASE', {'call': 2, 'steps': ['RELEASE']}");

    assertThat(readTags(1, 2)).as("releases").isEqualTo("2 2");
  }

  @Test
  void logsMessagesDirectlyAfterAFailover() {
    cluster.killNode("worker-1");
    cluster.killNode("worker-2");
    runSteps(2, "");
    runSteps(1, "");

    assertThat(countLocalMessages(CALL_BOX_2)).as("local messages in recovery").isZero();
    cluster.runFor(Duration.ofSeconds(3));
    runSteps(2, "");
    assertThat(countLocalMessages(CALL_BOX_2)).isEqualTo(2);
  }

  @Test
  void limitsTheTurnsOfAGroup() {
    cluster.waitFor(cluster.submitCall("box/1", "repeat", "{\"count\": 100}"));

    assertThat(cluster.getLocalMessageCount()).as("local messages").isEqualTo(31);
    cluster.waitUntilIdle();
    runSteps(1, "{'saveCount': 1}");
    assertThat(readTags(1)).isEqualTo("100");
  }

  @Test
  void limitsTheSizeOfAGroup() {
    String steps = "{'send': [2], 'steps': [{'pad': 60000}]}";

    assertThat(countLocalMessages(String.join(",", Collections.nCopies(10, steps))))
        .as("local messages")
        .isEqualTo(5);
  }

  /** Runs {@code steps} on {@code box/1} while a revocation of {@code box} is not committed. */
  private void runAfterRevocation(int box, String steps) {
    cluster.submitShardRequest(0, new ShardRequest.SetQuarantine("box/" + box, null));
    cluster.runFor(Duration.ofMillis(8));
    assertThat(countLocalMessages(steps)).isGreaterThanOrEqualTo(2);
  }

  /** Runs {@code fault} once, at the end of the next turn that takes a local message. */
  private CompletableFuture<?> runInLocalTurn(Runnable fault) {
    return ScriptedClusterTestBase.injectFault(
        cluster.workers.get("worker-1").executorThread, "runLocalMessage", fault);
  }

  private void assertOrderAt(int box) {
    cluster.waitUntilIdle();
    assertThat(readTags(box)).as("order of messages").isEqualTo("first,second");
  }

  private long countLocalMessages(String steps) {
    long previousCount = cluster.getLocalMessageCount();
    runSteps(1, steps);
    cluster.waitUntilIdle();
    return cluster.getLocalMessageCount() - previousCount;
  }

  private void moveBox(int box, String workerName) {
    assertThat(cluster.sendRequest(0, new ShardRequest.MoveObject("box/" + box, workerName)))
        .isInstanceOf(ShardResponse.Done.class);
    cluster.runFor(Duration.ofMillis(300));
  }

  private CompletableFuture<ObjectReply> submitSteps(int box, String steps) {
    return cluster.submitCall(
        "box/" + box, "run", ("{'steps': [" + steps + "]}").replace('\'', '"'));
  }

  private void runSteps(int box, String steps) {
    assertThat(cluster.waitFor(submitSteps(box, steps))).isInstanceOf(ObjectReply.Success.class);
  }

  /** Separates the tags of a box by commas, and the boxes by spaces. */
  private String readTags(int... boxes) {
    return IntStream.of(boxes)
        .mapToObj(box -> cluster.waitFor(cluster.submitCall("box/" + box, "getTags", "{}")))
        .map(reply -> new String(((ObjectReply.Success) reply).result(), UTF_8))
        .map(json -> json.replaceAll("[\\[\\]\"]", ""))
        .collect(Collectors.joining(" "));
  }

  private List<String> listTurns() {
    return cluster.getScriptLog().stream().map(ScriptLogEntry::message).toList();
  }

  private ShardResponse.Status readStatus() {
    return (ShardResponse.Status) cluster.sendRequest(0, new ShardRequest.GetStatus());
  }
}
