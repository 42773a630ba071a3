package dev.leasehold.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  @Test
  void allowsBurstAfterIdleTimeAndThenOneEventPerInterval() {
    Pacer pacer = new Pacer(10, 3, 0);
    for (long now : new long[] {0, 1_000}) {
      for (int count = 0; count < 4; count++) {
        assertThat(pacer.getDelayNanos(now)).isNotPositive();
        pacer.countEvent(now);
      }
      assertThat(pacer.getDelayNanos(now)).isEqualTo(10);
      pacer.countEvent(now + 10);
      assertThat(pacer.getDelayNanos(now + 10)).isEqualTo(10);
    }
  }
}
