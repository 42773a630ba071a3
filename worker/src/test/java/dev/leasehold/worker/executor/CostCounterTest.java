package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CostCounterTest {
  private static final long WINDOW_MILLIS = 4096;

  private final CostCounter counter = new CostCounter();

  @Test
  void reportsShareOfTimeOfObjectWithManyTurnsUntilItIsIdle() {
    for (long millis = 0; millis < WINDOW_MILLIS; millis++) {
      counter.addTurn(millis, 250_000);
    }
    assertThat(counter.getHotLoad(WINDOW_MILLIS)).isEqualTo(0.25);
    assertThat(counter.getHotLoad(3 * WINDOW_MILLIS)).isZero();
  }

  @Test
  void ignoresOneLongTurn() {
    counter.addTurn(0, 3_000_000_000L);
    assertThat(counter.getHotLoad(WINDOW_MILLIS)).isZero();
  }
}
