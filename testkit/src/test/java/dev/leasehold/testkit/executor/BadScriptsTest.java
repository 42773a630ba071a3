package dev.leasehold.testkit.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every test also checks that a correct object ticked on time throughout. */
class BadScriptsTest extends ExecutorTestBase {
  private static final String RUNAWAY = "runaway/first";

  @BeforeEach
  void startCorrectObject() {
    call("actor/correct", "startTicks", "{}");
  }

  @AfterEach
  void checkTickRate() {
    int earlierCount = call("actor/correct", "getTicks", "{}").size();
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(call("actor/correct", "getTicks", "{}"))
        .hasSizeGreaterThan(earlierCount)
        .allSatisfy(tick -> assertThat(tick.get("elapsedMs").asInt()).isBetween(1_900, 2_100));
  }

  @Test
  void callDepthIsLimited() {
    assertThat(call("actor/a", "recurse", "{'depth':256}").asInt()).isZero();
    assertThat(awaitFailure(submitCall("actor/a", "recurse", "{'depth':257}")).message())
        .contains("call depth");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sendTwice", "createTwo"})
  void selfMultiplyingChainEndsInDeadLetters(String method) {
    call("actor/a", method, "{}");
    cluster.waitUntilIdle();
    assertThat(listDeadLetters())
        .isNotEmpty()
        .allMatch(letter -> letter.failure().message().contains("more than the limit of 12000"));
    assertThat(call("actor/left", "append", "{'entry':'healthy'}").asInt()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "createChild, tick",
    "createChild, timer",
    "sendToNewChild, tick",
    "sendToNewChild, timer"
  })
  void multiplyingObjectsStopUntilACorrectedRelease(String action, String trigger) {
    beginRunaway(action, trigger);
    cluster.runFor(Duration.ofSeconds(8));
    List<String> population = listRunaways();
    assertThat(population)
        .hasSizeBetween(LIMITS.maxPopulationGrowth(), 2 * LIMITS.maxPopulationGrowth() + 3);
    assertThat(cluster.getScriptLog())
        .anyMatch(entry -> entry.message().contains("Objects of type runaway multiplied"));

    cluster.runFor(Duration.ofSeconds(20));
    assertThat(listRunaways()).isEqualTo(population);
    call("runaway/from-client", "begin", "{}");
    assertHealedByRelease(population);
  }

  @Test
  void stablePopulationMayHaveAnyTurnover() {
    for (int index = 0; index < 8; index++) {
      call("runaway/" + index, "begin", "{'action':'replaceItself','trigger':'tick'}");
    }
    cluster.runFor(Duration.ofSeconds(12));
    assertThat(cluster.getScriptLog())
        .hasSizeGreaterThan(4 * LIMITS.maxPopulationGrowth())
        .allMatch(entry -> entry.message().equals("replaced"));
  }

  @ParameterizedTest
  @CsvSource({
    "setTwoTimers, The timers of runaway/first would exceed the limit",
    "writeModuleData, module-level",
    "recurse, call stack"
  })
  void defectiveTickReportsItsLocationUntilACorrectedRelease(
      String action, String expectedMessage) {
    beginRunaway(action, "tick");
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(cluster.getScriptLog())
        .hasSizeBetween(1, 9)
        .allSatisfy(entry -> assertThat(entry.message()).contains(expectedMessage, "runaway.js:"));
    assertHealedByRelease(List.of(RUNAWAY));
  }

  @Test
  void growingStateStopsAtItsShareOfTheHeap() {
    beginRunaway("growState", "tick");
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getScriptLog())
        .isNotEmpty()
        .allSatisfy(
            entry ->
                assertThat(entry.message())
                    .contains("runaway/first cannot grow", "35% of a 128 MiB heap", "runaway.js:"));
    assertThat(getRunCount(RUNAWAY)).isEqualTo(7);

    for (int index = 0; index < 8; index++) {
      call("actor/" + index, "fillTable", "{'from':0,'count':300,'value':1}");
    }
    assertHealedByRelease(List.of(RUNAWAY));
    assertThat(call(RUNAWAY, "getRowCount", "{}").asInt()).isEqualTo(7);
  }

  @Test
  void oldestHandlerFailsOnceSuspendedHandlersRetainTooMuchLog() {
    call(
        "actor/a",
        "send",
        "{'target':'actor/a','method':'call','args':{'target':'actor/b','method':'callThroughPeer','args':{'peer':'actor/c','count':20000}}}");
    cluster.runFor(Duration.ofMillis(100));
    suspendLargeHandlers(6);
    // The count is derived from the log, so it does not start over on another worker.
    String owner = inspect("actor/a").get("worker").asText();
    cluster.waitFor(cluster.drainWorker(owner));
    assertThat(inspect("actor/a").get("suspendedHandlerCount").asInt()).isEqualTo(7);

    suspendLargeHandlers(6);
    assertThat(listDeadLetters())
        .filteredOn(letter -> letter.method().equals("call"))
        .singleElement()
        .satisfies(
            letter ->
                assertThat(letter.failure().message())
                    .contains(
                        "other suspended handlers of actor/a have logged more than 1024 KiB"));
    cluster.runFor(Duration.ofSeconds(3));
    overwriteState(2);
    // The last write may have begun a snapshot, whose final chunk follows its reply.
    cluster.runFor(Duration.ofMillis(10));
    assertThat(inspect("actor/a").get("logBytes").asInt()).isBetween(100_000, 400_000);
  }

  private void suspendLargeHandlers(int count) {
    for (int index = 0; index < count; index++) {
      submitCall(
          "actor/a",
          "refuseWithFinally",
          "{'delayMs':2000,'padding':'" + "x".repeat(100_000) + "'}");
    }
    cluster.runFor(Duration.ofMillis(100));
  }

  private void overwriteState(int count) {
    for (int index = 0; index < count; index++) {
      call(
          "actor/a",
          "fillTable",
          "{'from':0,'count':1,'value':'" + Integer.toString(index).repeat(100_000) + "'}");
    }
  }

  private void beginRunaway(String action, String trigger) {
    call(RUNAWAY, "begin", "{'action':'%s','trigger':'%s'}".formatted(action, trigger));
  }

  private List<String> listRunaways() {
    return cluster.listObjects(ShardRequest.ObjectFilter.ALL).stream()
        .map(ShardResponse.ObjectSummary::header)
        .filter(
            header ->
                header.objectId().startsWith("runaway/")
                    && (header.flags() & ObjectFlags.EXISTS) != 0)
        .map(ObjectHeader::objectId)
        .toList();
  }

  private int getRunCount(String objectId) {
    return call(objectId, "getRunCount", "{}").asInt();
  }

  private void assertHealedByRelease(List<String> objectIds) {
    cluster.waitFor(cluster.deployNextRelease());
    List<Integer> runCounts = objectIds.stream().map(this::getRunCount).toList();
    cluster.runFor(Duration.ofSeconds(1));
    int errorCount = cluster.getScriptLog().size();
    cluster.runFor(Duration.ofSeconds(10));
    for (int index = 0; index < objectIds.size(); index++) {
      assertThat(getRunCount(objectIds.get(index))).isGreaterThan(runCounts.get(index) + 5);
    }
    assertThat(cluster.getScriptLog()).hasSize(errorCount);
  }
}
