package dev.leasehold.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private static final int INTERVAL_NANOS = 10;

  private final Pacer pacer = new Pacer(INTERVAL_NANOS, 19, 0);
  private long nowNanos;

  @Test
  void allowsABurstAndThenOneBatchPerInterval() {
    assertThat(countWaits()).isEqualTo(980);
    assertThat(countWaits()).isEqualTo(1000);
  }

  /** Sends 1,000 batches as fast as they are allowed. */
  private long countWaits() {
    long startNanos = nowNanos;
    for (int count = 0; count < 1000; count++) {
      long delayNanos = pacer.getDelayNanos(nowNanos);
      if (delayNanos > 0) {
        nowNanos += delayNanos;
      }
      pacer.countBatch(nowNanos);
    }
    return (nowNanos - startNanos) / INTERVAL_NANOS;
  }
}
