package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ViewPacerTest {
  private static final long MILLI_NANOS = 1_000_000;

  /** Each round takes the executor 5 ms and 500 turns, and begins as soon as it may. */
  @ParameterizedTest
  @CsvSource({
    "1, 0, true, 10",
    "7, 0, true, 35",
    "1000, 0, true, 100",
    "1, 2, true, 50",
    "1, 0, false, 100"
  })
  void spacesRoundsByTheirCostAndTheTurnsThatTheyDelay(
      int turnsBetweenRounds, int gatewayMillis, boolean isComplete, int expectedPeriodMillis) {
    ViewPacer pacer = new ViewPacer(0);
    long startNanos = 0;
    long turnCount = 0;
    long periodNanos = 0;

    for (int round = 0; round < 1000; round++) {
      var start = new ViewPacer.Mark(startNanos, turnCount + turnsBetweenRounds);
      var end = new ViewPacer.Mark(startNanos + 5 * MILLI_NANOS, start.turnCount() + 500);
      pacer.chargeRound(start, end, gatewayMillis * MILLI_NANOS, isComplete);
      periodNanos = 5 * MILLI_NANOS + pacer.getDelayNanos(end.timeNanos());
      startNanos += periodNanos;
      turnCount = end.turnCount();
    }

    assertThat(periodNanos).isEqualTo(expectedPeriodMillis * MILLI_NANOS);
  }
}
