package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.TurnInput;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rules of the window, whatever its constants are. */
class TickCreditTest {
  private static final TurnInput TICK = new TurnInput.Tick(1);
  private static final int UNLIMITED = 1_000_000;

  private final TickCredit credit = new TickCredit();
  private long nowNanos = -1L << 50;
  private long commitNanos = 1_000_000;
  private long nanosPerTick;

  @Test
  void messagesAndCallsUseNoCredit() {
    for (int index = 0; index < 100_000; index++) {
      credit.addRecord(new TurnInput.MessageId(1, 1, index));
      credit.addRecord(new TurnInput.Call(new CallKey("service", "id"), 0));
    }
    assertThat(credit.isExhausted()).isFalse();
  }

  @Test
  void commitReturnsOnlyTheCreditOfItsBatch() {
    credit.sealBatch(nowNanos);
    IntStream.range(0, UNLIMITED).forEach(_ -> credit.addRecord(TICK));
    credit.sealBatch(nowNanos);
    credit.commitBatch(/* isCongested= */ false, nowNanos);
    assertThat(credit.isExhausted()).isTrue();
    credit.commitBatch(/* isCongested= */ false, nowNanos);
    assertThat(credit.isExhausted()).isFalse();
  }

  @Test
  void windowShrinksUnderCongestionButNeverCloses() {
    assertThat(runRounds(2_000, 2_000, /* isCongested= */ false)).isEqualTo(2_000);
    assertThat(runRounds(5_000, 2_000, /* isCongested= */ true)).isBetween(1, 1_000);
    assertThat(runRounds(2_000, 2_000, /* isCongested= */ false)).isEqualTo(2_000);
  }

  @Test
  void restartedWindowStaysSmallForItsDurationAndThenGrows() {
    runRounds(2_000, 2_000, /* isCongested= */ false);

    credit.restartWindow(nowNanos, 200 * commitNanos);

    assertThat(runRounds(199, 2_000, /* isCongested= */ false)).isBetween(1, 10);
    assertThat(runRounds(100, 2_000, /* isCongested= */ false)).isEqualTo(2_000);
  }

  @Test
  void commitsThatTheTicksSlowDownCountAsCongestion() {
    runRounds(2_000, 2_000, /* isCongested= */ false);
    nanosPerTick = 2_500_000;
    assertThat(runRounds(1_000, 2_000, /* isCongested= */ false)).isLessThan(1_000);
  }

  @Test
  void commitsThatAreSlowAtAnyLoadStopNoTicks() {
    runRounds(2_000, 20, /* isCongested= */ false);
    Random random = new Random(1);
    for (int round = 0; round < 60; round++) {
      commitNanos = random.nextLong(600_000_000, 1_200_000_000);
      runRounds(1, 2_000, /* isCongested= */ false);
    }
    assertThat(runRounds(1, 2_000, /* isCongested= */ false)).isEqualTo(2_000);
  }

  @Test
  void toleranceOfSlowCommitsEndsWithThem() {
    commitNanos = 5_000_000_000L;
    runRounds(100, 2_000, /* isCongested= */ false);
    commitNanos = 1_000_000;
    runRounds(100, 2_000, /* isCongested= */ false);
    nanosPerTick = 2_500_000;
    assertThat(runRounds(1_000, 2_000, /* isCongested= */ false)).isLessThan(1_000);
  }

  @Test
  void unusedWindowDecays() {
    runRounds(2_000, 2_000, /* isCongested= */ false);
    runRounds(10_000, 1, /* isCongested= */ false);
    assertThat(runRounds(1, UNLIMITED, /* isCongested= */ false)).isLessThan(1_000);
  }

  @Test
  void pipelinedBatchesShrinkTheWindowOnce() {
    runRounds(2_000, 2_000, /* isCongested= */ false);
    IntStream.range(0, 1_000).forEach(_ -> credit.sealBatch(nowNanos));
    IntStream.range(0, 1_000).forEach(_ -> credit.commitBatch(/* isCongested= */ true, nowNanos));
    assertThat(runRounds(1, UNLIMITED, /* isCongested= */ false)).isGreaterThan(500);
  }

  /** Offers {@code dueCount} ticks per commit, and returns how many ran in the last round. */
  private int runRounds(int roundCount, int dueCount, boolean isCongested) {
    int tickCount = 0;
    for (int round = 0; round < roundCount; round++) {
      for (tickCount = 0; tickCount < dueCount && !credit.isExhausted(); tickCount++) {
        credit.addRecord(TICK);
      }
      credit.sealBatch(nowNanos);
      nowNanos += commitNanos + tickCount * nanosPerTick;
      credit.commitBatch(isCongested, nowNanos);
    }
    return tickCount;
  }
}
