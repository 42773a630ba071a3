package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.worker.executor.ExecutorLimits;
import dev.leasehold.worker.executor.ObjectExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@code calls} of an exchange. {@code describe} gives points, gold, commits and notes. */
class TransactionTest extends SessionTestBase {
  private static final int SHARD_COUNT = 2;
  private static final String UNCHANGED = "[100,10,0]";

  TransactionTest() throws IOException {
    super(readScript());
    openObjects();
  }

  private void openObjects() {
    List.of("box/a", "box/b", "box/guild").forEach(id -> callMethod(id, "open", "{}"));
  }

  /** Puts box/a and box/b in different shards, so that no step between them runs at once. */
  private void separateObjects() {
    cluster =
        new SimulatedCluster(
            1,
            world,
            new SimulatedCluster.Options(3, SHARD_COUNT, 1, 500_000, ExecutorLimits.DEFAULT));
    assertThat(getShardId("box/a")).isNotEqualTo(getShardId("box/b"));
    openObjects();
  }

  private static int getShardId(String objectId) {
    return ShardMap.createUniform(SHARD_COUNT, false).getShardId(objectId);
  }

  private static String readScript() throws IOException {
    try (var source = TransactionTest.class.getResourceAsStream("/exchange/account.js")) {
      return new String(source.readAllBytes(), UTF_8);
    }
  }

  @Test
  void resultsReachCommitInThePlansOrder() {
    assertThat(
            runPlan(
                "'calls':[{'object':'box/guild','method':'add','args':{'amount':-7}},{'object':'box/b','method':'describe'}],'transfers':[{'currency':'gold','amount':3,'from':'box/guild','to':'box/b'}]"))
        .isEqualTo("[93,[100,10,0]]");
    assertThat(describeObjects()).containsExactly("[100,10,1]", "[100,13,0]", "[93,7,0]");
    assertThat(runPlan("'calls':[]")).isEqualTo("[]");
    assertThat(runPlan("'calls':[{'object':'box/b','method':'addWithoutWaiting'}]"))
        .isEqualTo("[101]");
  }

  @Test
  void effectsApplyOnceAndOnlyWithTheDecision() {
    List<String> events = subscribe(Role.ADMIN, "admin", 0);
    String calls = "'calls':[{'object':'box/guild','method':'causeEffects'}]";

    assertThat(runPlan(calls + ",'isRefused':true")).startsWith("'by_commit");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(describeObjects()).containsOnly(UNCHANGED);

    assertThat(runPlan(calls)).isEqualTo("['box/a']");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(callMethod("box/guild", "describe", "{}")).isEqualTo("[101,15,0,'sent','timer']");
    assertThat(events).containsExactly("start", "1 event");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          box/b|add|{'amount':-101}|overdrawn|overdrawn
          box/b|addAndWait|{}|script_error|addAndWait on box/b failed: TypeError: ctx.sleep is not allowed
          box/b|addAndFail|{}|script_error|addAndFail on box/b failed: TypeError
          box/b|missing|{}|not_found|missing on box/b failed
          box/b|repeat|{'length':1048576}|script_error|repeat on box/b failed
          box/absent|open|{}|no_such_object|box/absent does not exist
          box/a|open|{}|invalid_move|open on box/a names the initiator
          box/guild|open|{}|invalid_move|open on box/guild is the second
          leasehold-feed/news|append|{}|invalid_move|append on leasehold-feed/news names an object of the runtime
          """)
  void failedLegIsNamedAndChangesNothing(
      String object, String method, String arguments, String reason, String message) {
    assertThat(
            runPlan(
                "'calls':[{'object':'box/guild','method':'causeEffects'},{'object':'%s','method':'%s','args':%s}]"
                    .formatted(object, method, arguments)))
        .startsWith("'" + reason)
        .contains(message);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(describeObjects()).containsOnly(UNCHANGED);
  }

  @Test
  void limitsTheNumberOfCallsAndTheirResults() {
    List<String> calls =
        IntStream.range(0, 101)
            .mapToObj(
                index -> "{'object':'box/" + index + "','method':'repeat','args':{'length':11000}}")
            .toList();
    IntStream.range(0, 101).forEach(index -> callMethod("box/" + index, "open", "{}"));

    assertThat(runPlan("'calls':" + calls))
        .contains("repeat on box/100 exceeds the limit of 100 calls");
    assertThat(runPlan("'calls':" + calls.subList(0, 100)))
        .containsPattern(
            "repeat on box/\\d+ takes the results to \\d+ bytes; the limit is 1048576");
    assertThat(runPlan("'calls':" + calls.subList(0, 100).toString().replace("11000", "1")))
        .isEqualTo("[" + "'x',".repeat(99) + "'x']");
  }

  @Test
  void otherLegsAreCheckedAfterTheCall() {
    String transfer =
        "'transfers':[{'currency':'gold','amount':6,'from':'box/b','to':'box/guild'}]";

    assertThat(
            runPlan(transfer + ",'calls':[{'object':'box/b','method':'burn','args':{'amount':5}}]"))
        .startsWith("'insufficient_funds");
    assertThat(runPlan(transfer + ",'calls':[{'object':'box/guild','method':'close'}]"))
        .startsWith("'rejected");
    assertThat(describeObjects()).containsOnly(UNCHANGED);

    runPlan(transfer + ",'calls':[{'object':'box/b','method':'burn','args':{'amount':4}}]");
    assertThat(describeObjects()).containsExactly("[100,10,1]", "[100,0,0]", "[100,16,0]");
  }

  /** After a restart, the settlement finds the call only in the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callChangesTheStateAsADirectCallDoes(boolean restartsAfterVote) {
    separateObjects();
    for (int round = 1; round <= 40; round++) {
      String arguments = "{'seed':" + round + "}";
      assertThat(callMethod("box/guild", "mutate", arguments)).isEqualTo("null");
      var reply =
          submitPlan("'calls':[{'object':'box/b','method':'mutate','args':" + arguments + "}]");
      if (restartsAfterVote) {
        runUntilVote();
        cluster.runFor(Duration.ofMillis(round % 4));
        restartWorker();
      } else {
        cluster.waitFor(reply);
      }
      cluster.waitUntilIdle();

      assertThat(callMethod("box/b", "getState", "{}"))
          .as("round " + round)
          .isEqualTo(callMethod("box/guild", "getState", "{}"));
    }
  }

  @Test
  void suspendedHandlerKeepsAContainerThatACallRemoves() {
    callMethod("box/b", "mutate", "{'seed':1}");
    var _ = submitCall("box/b", "restoreTree", "{}");
    cluster.runFor(Duration.ofMillis(100));
    runPlan("'calls':[{'object':'box/b','method':'removeTree'}]");
    cluster.runFor(Duration.ofSeconds(4));
    String state = callMethod("box/b", "getState", "{}");
    assertThat(state).contains("'oldTree'", "'last'").doesNotContain("'tree'");

    restartWorker();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(callMethod("box/b", "getState", "{}")).isEqualTo(state);
  }

  @Test
  void migrationWaitsForAPreparedCall() throws IOException {
    separateObjects();
    var reply = submitPlan("'calls':[{'object':'box/b','method':'add','args':{'amount':1}}]");
    runUntilVote();
    deployScript(readScript().replace("STATE_VERSION = 1", "STATE_VERSION = 2"));

    assertThat(awaitOutcome(reply)).isEqualTo("[101]");
    assertThat(callMethod("box/b", "describe", "{}")).isEqualTo("[101000,10,0]");
  }

  @Test
  void quarantinedObjectSettlesAPreparedCallAndRefusesTheNext() {
    separateObjects();
    String calls = "'calls':[{'object':'box/b','method':'add','args':{'amount':1}}]";
    var reply = submitPlan(calls);
    runUntilVote();
    cluster.runFor(Duration.ofMillis(1));
    cluster.sendRequest(
        getShardId("box/b"),
        new ShardRequest.SetQuarantine("box/b", Quarantine.createManual("test")));
    assertThat(awaitOutcome(reply)).isEqualTo("[101]");
    assertThat(runPlan(calls)).contains("add on box/b failed", "quarantined");

    cluster.sendRequest(getShardId("box/b"), new ShardRequest.SetQuarantine("box/b", null));
    assertThat(callMethod("box/b", "describe", "{}")).isEqualTo("[101,10,0]");
  }

  @Test
  void contendedCallsQueueWithoutRetries() {
    separateObjects();
    IntStream.range(0, 32).forEach(index -> callMethod("box/" + index, "open", "{}"));
    long turnCount = cluster.readWorkerCounter("leasehold.turns");
    var replies =
        IntStream.range(0, 32)
            .mapToObj(index -> submitCall("box/" + index, "pay", "{'to':['box/b']}"))
            .toList();

    assertThat(replies).map(this::awaitOutcome).containsOnly("null");
    // The command, the queued request, the vote, the decision, the settlement and its answer.
    assertThat(cluster.readWorkerCounter("leasehold.turns") - turnCount)
        .isLessThanOrEqualTo(32 * 7);
    assertThat(callMethod("box/b", "describe", "{}")).isEqualTo("[132,10,0]");
  }

  @Test
  void transactionOnOneExecutorLogsNoMessage() {
    cluster.runFor(Duration.ofMillis(100));
    long messageCount = cluster.getLocalMessageCount();

    assertThat(callMethod("box/a", "pay", "{'to':['box/b']}")).isEqualTo("null");

    assertThat(cluster.getLocalMessageCount() - messageCount).isEqualTo(4);
    restartWorker();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(describeObjects()).containsExactly("[99,10,0]", "[101,10,0]", UNCHANGED);
  }

  @Test
  void timerAndQueryRunWhileTransactionsContend() {
    separateObjects();
    IntStream.range(0, 50).forEach(index -> callMethod("box/" + index, "open", "{}"));
    callMethod("box/b", "causeEffects", "{}");
    var replies =
        IntStream.range(0, 1000)
            .mapToObj(index -> submitCall("box/" + index % 50, "pay", "{'to':['box/b']}"))
            .toList();
    cluster.runFor(Duration.ofMillis(100));

    assertThat(callMethod("box/b", "describe", "{}")).contains("'timer'");
    assertThat(replies).anyMatch(reply -> !reply.isDone());
  }

  @Test
  void transactionsThatLockEachOtherAllEnd() {
    List<String> ids = List.of("box/a", "box/b", "box/guild");
    var replies =
        IntStream.range(0, 30)
            .mapToObj(
                index ->
                    submitCall(
                        ids.get(index % 3),
                        "pay",
                        "{'to':['%s','%s']}"
                            .formatted(ids.get((index + 1) % 3), ids.get((index + 2) % 3))))
            .toList();

    assertThat(replies).map(this::awaitOutcome).containsOnly("null");
    assertThat(describeObjects()).containsOnly(UNCHANGED);
  }

  @Test
  void lockLastsWhileTheInitiatorsShardIsDown() {
    cluster =
        new SimulatedCluster(
            1,
            world,
            new SimulatedCluster.Options(6, SHARD_COUNT, 1, 500_000, ExecutorLimits.DEFAULT)
                .withLayout(6, 1, 0, 3));
    List<String> ids =
        IntStream.range(0, 2)
            .mapToObj(
                shardId ->
                    IntStream.range(0, 100)
                        .mapToObj(index -> "box/" + index)
                        .filter(id -> getShardId(id) == shardId)
                        .findFirst()
                        .orElseThrow())
            .toList();
    ids.forEach(id -> callMethod(id, "open", "{}"));
    List<String> stores =
        cluster.storeNames.stream()
            .filter(name -> cluster.listHostedShards(name).equals(List.of(1)))
            .toList();
    var _ = submitCall(ids.get(1), "pay", "{'to':['" + ids.get(0) + "']}");
    runUntilVote();
    stores.forEach(cluster::pauseNode);
    var read = submitCall(ids.get(0), "describe", "{}");
    cluster.runFor(Duration.ofSeconds(6));

    ObjectExecutor executor = cluster.workers.get("worker-0").executor;
    assertThat(read).isNotDone();
    assertThat(executor.getStatus().maxLockAgeMillis()).isBetween(1000L, 6100L);

    stores.forEach(cluster::resumeNode);
    assertThat(awaitOutcome(read)).isEqualTo("[101,10,0]");
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(callMethod(ids.get(1), "describe", "{}")).isEqualTo("[99,10,0]");
    assertThat(executor.getStatus().maxLockAgeMillis()).isZero();
  }

  /** Runs the initiator's first turn and the callee's vote. */
  private void runUntilVote() {
    long turnCount = cluster.readWorkerCounter("leasehold.turns") + 2;
    cluster.runUntil("the vote", () -> cluster.readWorkerCounter("leasehold.turns") == turnCount);
  }

  private void restartWorker() {
    cluster.killNode("worker-0");
    cluster.startNode("worker-0");
  }

  private CompletableFuture<ObjectReply> submitPlan(String legs) {
    return submitCall("box/a", "runPlan", "{" + legs + "}");
  }

  private String runPlan(String legs) {
    return awaitOutcome(submitPlan(legs));
  }

  private List<String> describeObjects() {
    return List.of(
        callMethod("box/a", "describe", "{}"),
        callMethod("box/b", "describe", "{}"),
        callMethod("box/guild", "describe", "{}"));
  }
}
