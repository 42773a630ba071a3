package dev.leasehold.benchmark.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ReferenceClockTest {
  @Test
  void boundsContainTheOffsetOfADriftingClockUnderUnevenDelays() {
    var random = new SplittableRandom(1);
    var clock = new ReferenceClock();
    LongUnaryOperator toReference = localNanos -> localNanos + localNanos / 1100 - 5_000_000_000L;
    long maxWidthNanos = 0;
    long nowNanos = 0;
    for (int count = 0; count < 2000; count++) {
      long sentNanos = nowNanos;
      long answeredNanos = sentNanos + drawDelayNanos(random);
      nowNanos = answeredNanos + drawDelayNanos(random);
      clock.addSample(sentNanos, toReference.applyAsLong(answeredNanos), nowNanos);
      nowNanos += 50_000_000;

      ReferenceClock.Offset offset = clock.computeOffset(sentNanos, nowNanos);
      for (long localNanos : new long[] {sentNanos, nowNanos}) {
        assertThat(toReference.applyAsLong(localNanos) - localNanos)
            .isBetween(offset.minNanos(), offset.maxNanos());
      }
      maxWidthNanos =
          count < 10 ? 0 : Math.max(maxWidthNanos, offset.maxNanos() - offset.minNanos());
    }
    assertThat(maxWidthNanos).as("a slow sample does not replace a fast one").isLessThan(5_000_000);
  }

  private static long drawDelayNanos(RandomGenerator random) {
    return random.nextInt(10) == 0 ? random.nextLong(100_000_000) : 1_000_000;
  }
}
