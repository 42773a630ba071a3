package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.object.bulk.ObjectLine;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TicksAndTimersTest extends ExecutorTestBase {
  @Test
  void ticksMissedDuringAFailoverCatchUpWithoutACaller() {
    call("actor/a", "startTicks", "{'tickTarget':'actor/b'}");
    cluster.runFor(Duration.ofSeconds(6));
    restartWorkers(Duration.ofSeconds(8));
    cluster.runFor(Duration.ofSeconds(16));
    changeSettings(true, List.of());
    cluster.waitUntilIdle();
    assertThat(getTickValues("actor/a", "number"))
        .isEqualTo(LongStream.rangeClosed(1, 15).boxed().toList());
    assertThat(getTickValues("actor/a", "elapsedMs"))
        .allMatch(elapsed -> elapsed >= 1_000)
        .last()
        .matches(elapsed -> Math.abs(elapsed - 2_000) < 5);
    assertThat(getEntries("actor/b")).hasSize(15);
  }

  /** With one worker no object moves, so nothing may delay a tick. */
  @Test
  void longStopCausesNoTickStorm() {
    List<String> ids = startTickingObjects();
    cluster.killNode("worker-0");
    cluster.killNode("worker-1");
    cluster.runFor(Duration.ofSeconds(3_630));
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofMillis(7_110));
    assertThat(measureIntervalErrors(ids).values()).allMatch(errorMillis -> errorMillis < 5);
  }

  @Test
  void longStopCausesNoTickStormWhileObjectsMove() {
    List<String> ids = startTickingObjects();
    Map<String, Long> epochsBefore = readEpochs();
    restartWorkers(Duration.ofSeconds(3_630));
    cluster.runFor(Duration.ofSeconds(7));
    Map<String, Long> epochsAfter = readEpochs();
    List<String> movedIds =
        ids.stream().filter(id -> epochsAfter.get(id) > epochsBefore.get(id) + 1).toList();
    assertThat(movedIds).hasSizeLessThanOrEqualTo(ids.size() / 2);
    Map<String, Long> errorsMillis = measureIntervalErrors(ids);
    // A handoff pauses its object for two commits, and a tick can fall due in that time.
    errorsMillis.forEach(
        (id, errorMillis) -> assertThat(errorMillis).isLessThan(movedIds.contains(id) ? 15 : 5));
    assertThat(errorsMillis.values())
        .filteredOn(errorMillis -> errorMillis >= 5)
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void pausedTicksAreSkippedAndKeepConsecutiveNumbers() {
    call("actor/a", "startTicks", "{}");
    cluster.runFor(Duration.ofSeconds(4));
    changeSettings(true, List.of());
    cluster.runFor(Duration.ofSeconds(10));
    changeSettings(false, List.of());
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(getTickValues("actor/a", "number")).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void throwingTickKeepsItsNumberUntilACorrectedRelease() {
    call("actor/a", "startTicks", "{'tickThrows':true}");
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(cluster.getScriptLog())
        .hasSize(3)
        .allMatch(
            entry ->
                entry.message().contains("defective tick")
                    && entry.message().contains("actor.js:"));
    cluster.waitFor(cluster.deployNextRelease());
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(getTickValues("actor/a", "number")).containsExactly(1L, 2L);
  }

  @Test
  void timerFiresOnceOnAnInactiveObject() {
    for (String name : List.of("kept", "kept", "cancelled")) {
      call(
          "actor/a",
          "setTimer",
          "{'name':'%s','delayMs':20000,'method':'append','args':{'entry':'%s'}}"
              .formatted(name, name));
    }
    call("actor/a", "cancelTimer", "{'name':'cancelled'}");
    call(
        "actor/a",
        "setTimer",
        "{'name':'log','delayMs':20000,'method':'log','args':{'text':'fired'}}");
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).isEmpty();
    cluster.runFor(Duration.ofMillis(9_900));
    assertThat(cluster.getScriptLog()).isEmpty();
    cluster.runFor(Duration.ofMillis(200));
    assertThat(cluster.getScriptLog()).hasSize(1);
    restartWorkers(Duration.ofSeconds(3));
    assertThat(getEntries("actor/a")).containsExactly("kept");
  }

  @Test
  void importedTimerWaitsWhileTicksArePaused() {
    changeSettings(true, List.of());
    for (String id : List.of("actor/untouched", "actor/called")) {
      ObjectTimer timer =
          new ObjectTimer("overdue", 1, "append", "{\"entry\":\"timer\"}".getBytes(UTF_8));
      ObjectLine line =
          new ObjectLine(
              id,
              "{\"entries\":[]}".getBytes(UTF_8),
              0,
              null,
              0,
              Map.of(),
              false,
              0,
              List.of(timer),
              false);
      cluster.sendRequest(
          ShardMap.createUniform(SHARD_COUNT, false).getShardId(id),
          new ShardRequest.ImportObjects(
              List.of(
                  line.buildObject(
                      WORLD.getRelease(1).manifest(), List.of(), false, ObjectHistory.NONE))));
    }
    call("actor/called", "append", "{'entry':'call'}");
    restartWorkers(Duration.ofSeconds(3));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(getEntries("actor/untouched")).isEmpty();
    assertThat(getEntries("actor/called")).containsExactly("call", "timer");

    changeSettings(false, List.of());
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(getEntries("actor/untouched")).containsExactly("timer");
  }

  @Test
  void drainedWorkerHandsOverItsTickingObjects() {
    IntStream.range(0, 20)
        .mapToObj(index -> submitCall("actor/" + index, "startTicks", "{}"))
        .toList()
        .forEach(this::awaitResult);
    cluster.waitFor(cluster.drainWorker("worker-1"));
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE))
        .hasSize(20)
        .allMatch(object -> "worker-0".equals(object.workerName()));
  }

  private List<String> startTickingObjects() {
    List<String> ids = IntStream.range(0, 200).mapToObj(index -> "actor/" + index).toList();
    ids.stream().map(id -> submitCall(id, "startTicks", "{}")).toList().forEach(this::awaitResult);
    cluster.runFor(Duration.ofSeconds(3));
    return ids;
  }

  /**
   * Checks that the objects have resumed with one tick each, spread over the interval. Returns each
   * object's largest deviation of a later interval from 2,000 ms.
   */
  private Map<String, Long> measureIntervalErrors(List<String> ids) {
    Map<String, Long> errorsMillis = new HashMap<>();
    Map<Long, Integer> firstTickCounts = new HashMap<>();
    for (String id : ids) {
      List<Long> elapsed = getTickValues(id, "elapsedMs");
      int resumedIndex = elapsed.indexOf(Collections.max(elapsed));
      assertThat(elapsed.get(resumedIndex)).isBetween(3_630_000L, 3_635_000L);
      List<Long> intervals = elapsed.subList(resumedIndex + 1, elapsed.size());
      assertThat(intervals).isNotEmpty();
      intervals.forEach(value -> errorsMillis.merge(id, Math.abs(value - 2_000), Math::max));
      firstTickCounts.merge(getTickValues(id, "time").get(resumedIndex) / 200, 1, Integer::sum);
    }
    assertThat(firstTickCounts.values()).allMatch(count -> count < 40);
    return errorsMillis;
  }

  private Map<String, Long> readEpochs() {
    Map<String, Long> epochs = new HashMap<>();
    cluster
        .listObjects(ShardRequest.ObjectFilter.ALL)
        .forEach(object -> epochs.put(object.header().objectId(), object.header().epoch()));
    return epochs;
  }

  private List<Long> getTickValues(String objectId, String field) {
    return call(objectId, "getTicks", "{}")
        .valueStream()
        .map(tick -> tick.get(field).asLong())
        .toList();
  }
}
