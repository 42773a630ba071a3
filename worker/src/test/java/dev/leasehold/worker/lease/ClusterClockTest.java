package dev.leasehold.worker.lease;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long STORE_MILLIS = 1_800_000_000_000L;
  private static final long SECOND = 1_000_000_000L;

  private final ClusterClock clock = new ClusterClock();

  @Test
  void replacesOnlyAWrongLocalTime() {
    clock.addSample(STORE_MILLIS, 0, 0, 0);
    assertThat(clock.correctTime(STORE_MILLIS + 1_300, SECOND)).isEqualTo(STORE_MILLIS + 1_300);
    assertThat(clock.correctTime(STORE_MILLIS + 7_200_000, SECOND)).isEqualTo(STORE_MILLIS + 1_000);
  }

  @Test
  void keepsItsTimeWhileTheRemainingStoreClocksDisagree() {
    for (long second = 0; second < 20; second++) {
      long timeMillis = STORE_MILLIS + 1_000 * second;
      clock.addSample(timeMillis - 3_600_000, 3_599_900, timeMillis, second * SECOND);
      assertThat(clock.correctTime(timeMillis, second * SECOND)).isEqualTo(timeMillis);
    }
  }

  @Test
  void keepsItsCorrectionWhileTheRemainingStoreClocksDisagree() {
    clock.addSample(STORE_MILLIS, 0, STORE_MILLIS - 60_000, 0);
    for (long second = 0; second < 20; second++) {
      long timeMillis = STORE_MILLIS + 1_000 * second;
      clock.addSample(timeMillis - 3_600_000, 3_600_000, timeMillis - 60_000, second * SECOND);
      assertThat(clock.correctTime(timeMillis - 60_000, second * SECOND)).isEqualTo(timeMillis);
    }
  }

  @Test
  void ignoresAReplyThatWasReadAfterAPause() {
    clock.addSample(STORE_MILLIS, 0, 0, 0);
    clock.addSample(STORE_MILLIS + 250, 0, 0, 60 * SECOND);
    assertThat(clock.correctTime(0, 60 * SECOND)).isEqualTo(STORE_MILLIS + 60_000);
  }
}
