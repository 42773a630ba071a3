package dev.leasehold.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private static final int INTERVAL_NANOS = 10;

  private final Pacer pacer = new Pacer(INTERVAL_NANOS, 19, 0);
  private long nowNanos;

  @Test
  void allowsOneBatchPerIntervalWhileWaitingCollectsItems() {
    countWaits(50);
    assertThat(countWaits(50)).isEqualTo(1000);
  }

  @Test
  void rarelyDelaysSequentialCallerAfterBusyPeriod() {
    countWaits(50);
    assertThat(countWaits(1)).isBetween(50L, 65L);
  }

  /** Sends 1,000 batches as fast as they are allowed. */
  private long countWaits(int itemsPerWait) {
    long startNanos = nowNanos;
    for (int count = 0; count < 1000; count++) {
      long delayNanos = pacer.getDelayNanos(nowNanos);
      if (delayNanos > 0) {
        nowNanos += delayNanos;
        pacer.recordWait(itemsPerWait, nowNanos);
      }
      pacer.countBatch(nowNanos);
    }
    return (nowNanos - startNanos) / INTERVAL_NANOS;
  }
}
