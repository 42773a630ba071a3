package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.TracedTurn;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class TurnHistoryTest {
  private static final long MILLISECOND = 1_000_000;
  private final TurnHistory history = new TurnHistory(4);

  @Test
  void takesOldestTurnsOfOneCallOnceAfterRingHasWrapped() {
    for (int index = 0; index < 6; index++) {
      addTurn(index == 3 ? "other" : "call", "box/" + index, 0, 0);
    }
    assertThat(takeTurns(2, false))
        .extracting(TracedTurn::object)
        .containsExactly("box/2", "box/4");
    assertThat(takeTurns(2, false)).isEmpty();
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
    assertThat(takeTurns(9, false))
        .extracting(TracedTurn::committingMillis)
        .containsExactly(null, 3.0, 7.0);
    assertThat(takeTurns(9, true))
        .containsExactly(
            new TracedTurn(0, "box/other-shard", "add", 7, "worker-1", 1, 2, null, "refused"));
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

  private List<TracedTurn> takeTurns(int limit, boolean isForUncommitted) {
    long hash = TurnHistory.hashCallId("call");
    LongSet hashes = LongSet.of(hash);
    return history
        .takeTurns(history.findSlots(hashes), hashes, limit, "worker-1", 0, isForUncommitted)
        .getOrDefault(hash, List.of());
  }
}
