package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives a FIFO queue whose calls take 1 ms: a burst at 3 times its capacity, then 95% of it. */
class OverloadDetectorTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;
  private static final long REJECTION_DELAY_NANOS = 250 * MILLISECOND;

  private record Outcome(int rejectedCount, long recoveryNanos) {}

  @Test
  void shortBurstIsQueued() {
    assertThat(runBurst(500 * MILLISECOND).rejectedCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 2_000, 2_400, 3_000, 10_000})
  void backlogEndsWithinTenSecondsOfAnyLongerBurst(int burstMillis) {
    Outcome outcome = runBurst(burstMillis * MILLISECOND);

    assertThat(outcome.rejectedCount()).isPositive();
    assertThat(outcome.recoveryNanos()).isLessThan(10 * SECOND);
  }

  private static Outcome runBurst(long burstNanos) {
    OverloadDetector detector = new OverloadDetector(5 * SECOND, 0);
    long nowNanos = 0;
    long lastDelayedNanos = 0;
    int rejectedCount = 0;
    for (long arrivalNanos = 0;
        arrivalNanos < burstNanos + 30 * SECOND;
        arrivalNanos += arrivalNanos < burstNanos ? MILLISECOND / 3 : MILLISECOND * 100 / 95) {
      nowNanos = Math.max(nowNanos, arrivalNanos);
      boolean isDelayed = nowNanos - arrivalNanos > REJECTION_DELAY_NANOS;
      if (isDelayed) {
        detector.recordDelay(nowNanos - arrivalNanos, nowNanos);
        lastDelayedNanos = nowNanos;
      }
      if (isDelayed && detector.isOverloaded(nowNanos)) {
        rejectedCount++;
      } else {
        nowNanos += MILLISECOND;
      }
    }
    return new Outcome(rejectedCount, lastDelayedNanos - burstNanos);
  }
}
