package dev.leasehold.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long STORE_MILLIS = 1_800_000_000_000L;
  private static final long SECOND = 1_000_000_000L;

  private final ClusterClock clock = new ClusterClock();

  @Test
  void replacesOnlyAWrongLocalTime() {
    clock.addSample(STORE_MILLIS, 0);
    assertThat(clock.correctTime(STORE_MILLIS + 1_300, SECOND)).isEqualTo(STORE_MILLIS + 1_300);
    assertThat(clock.correctTime(STORE_MILLIS + 7_200_000, SECOND)).isEqualTo(STORE_MILLIS + 1_000);
  }

  @Test
  void ignoresAReplyThatWasReadAfterAPause() {
    clock.addSample(STORE_MILLIS, 0);
    clock.addSample(STORE_MILLIS + 250, 60 * SECOND);
    assertThat(clock.correctTime(0, 60 * SECOND)).isEqualTo(STORE_MILLIS + 60_000);
  }
}
