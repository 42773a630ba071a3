package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.TraceSample;
import dev.leasehold.protocol.control.TracedTurn;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TurnHistoryTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int CAPACITY = 2048;
  private final TurnHistory history = new TurnHistory(CAPACITY, -MILLISECOND);
  private long nowNanos;

  @Test
  void retainsRequestedSampledSlowAndFailedTurnsAndReportsPossibleLoss() {
    String sampledId =
        IntStream.range(0, 10_000)
            .mapToObj(index -> "call-" + index)
            .filter(callId -> TraceSample.containsHash(TraceSample.hashCallId(callId)))
            .findFirst()
            .orElseThrow();
    traceCall("requested");
    addTimedTurn("requested", "box/1", 0, null);
    addTimedTurn(sampledId, "box/1", 80, null);
    addTimedTurn("slow", "box/1", 80, null);
    addTimedTurn("failed", "box/1", 0, ErrorCode.SCRIPT_ERROR);
    addTimedTurn("refused", "box/1", 0, ErrorCode.REFUSED);
    assertThat(traceCall("unknown").completeSinceMicros()).isNegative();
    evictTurns();

    for (String callId : List.of("requested", sampledId, "slow", "failed")) {
      assertThat(traceCall(callId).turns())
          .as(callId)
          .extracting(TracedTurn::object)
          .containsExactly("box/1");
    }
    assertThat(traceCall("refused").turns()).isEmpty();
    assertThat(traceCall("requested").completeSinceMicros()).isNegative();
    assertThat(traceCall(sampledId).completeSinceMicros()).isNegative();
    assertThat(traceCall("slow").completeSinceMicros()).isPositive();
  }

  @Test
  void retainsOutlierAndFewOthersWhenAllTurnsAreSlow() {
    for (int index = 0; index < 10_000; index++) {
      addTimedTurn(index == 5000 ? "outlier" : "call", "box/1", index == 5000 ? 900 : 200, null);
    }
    evictTurns();
    assertThat(traceCall("outlier").turns()).hasSize(1);
    assertThat(traceCall("call").turns()).hasSizeBetween(1, 30);
  }

  @Test
  void evictsTurnsWhoseNamesAreOverwrittenAndTruncatesLongTrace() {
    List<String> objectIds =
        IntStream.range(0, 2000)
            .mapToObj(index -> "box/" + index + "ж".repeat(index % 240))
            .toList();
    objectIds.forEach(objectId -> addTimedTurn("call", objectId, 0, null));
    NodeResult.TracePart trace = traceCall("call");
    assertThat(trace.isTruncated()).isTrue();
    assertThat(trace.completeSinceMicros()).isPositive();
    int firstIndex = (int) trace.completeSinceMicros() + 1;
    assertThat(trace.turns())
        .allMatch(turn -> turn.method().equals("add"))
        .extracting(TracedTurn::object)
        .isEqualTo(objectIds.subList(firstIndex, firstIndex + TurnHistory.MAX_TURNS_PER_TRACE));
  }

  @Test
  void namesAwaitedServicesOnlyInCallingTurn() {
    history.beginTurn();
    history.setHandler("call", "buy", 7);
    history.addAwaitedService("payments", "verify");
    history.addAwaitedService("mail", "send");
    history.endTurn("box/1", 0, 1, 0, 0);
    addTurn("call", "box/1", 0, 0);
    assertThat(traceCall("call").turns())
        .extracting(TracedTurn::waitsFor)
        .containsExactly("service payments.verify, mail.send", null);
  }

  @Test
  void confirmsOnlyBatchesOfSameShardAndRegistration() {
    addTurn("call", "box/expired", 0, 1);
    history.abandonCommits(0);
    addTurn("call", "box/other-shard", 1, 1);
    addTurn("call", "box/first", 0, 1);
    addTurn("call", "box/second", 0, 2);
    long cursor = history.markCommitted(0, 0, 1, 5 * MILLISECOND);
    history.markCommitted(cursor, 0, 2, 9 * MILLISECOND);
    assertThat(traceCall("call").turns())
        .contains(
            new TracedTurn(0, "box/other-shard", "add", 7, "worker-1", 1, 2, null, "refused", null))
        .extracting(TracedTurn::committingMillis)
        .containsExactly(null, null, 3.0, 7.0);
  }

  @Test
  void allocatesNothingPerTurn() {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    int turnCount = 100_000;
    addTurn("call", "box/1", 0, 1);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < turnCount; index++) {
      addTurn("call", "box/1", 0, 1);
      history.markCommitted(index, 0, 1, 3 * MILLISECOND);
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(turnCount);
  }

  private void addTurn(String callId, String objectId, int shardId, long batchNumber) {
    history.beginTurn();
    history.setQueuedNanos(MILLISECOND);
    history.setFailure(callId, "add", 7, ErrorCode.REFUSED);
    history.setHandler(null, "onGiven", 8);
    history.endTurn(objectId, 0, 2 * MILLISECOND, shardId, batchNumber);
  }

  private void addTimedTurn(
      String callId, String objectId, long queuedMillis, @Nullable ErrorCode failureCode) {
    history.beginTurn();
    history.setQueuedNanos(queuedMillis * MILLISECOND);
    history.setHandler(callId, "add", 7);
    if (failureCode != null) {
      history.setFailure(callId, "add", 7, failureCode);
    }
    history.endTurn(objectId, nowNanos, nowNanos + 1000, 0, 0);
    nowNanos += 1000;
  }

  private void evictTurns() {
    for (int index = 0; index < CAPACITY; index++) {
      addTimedTurn("other", "box/2", 0, null);
    }
  }

  private NodeResult.TracePart traceCall(String callId) {
    return history.traceCall(callId, "worker-1", 0);
  }
}
