package dev.leasehold.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.benchmark.load.LatencySummary;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NormalLatencyTest {
  @Test
  void recoveryEndsWithTheLastSlowInterval() {
    double normalMillis = NormalLatency.computeNormalMillis(createIntervals(20, 50, 30));

    assertThat(
            NormalLatency.findSecondsToNormal(createIntervals(900, 40, 101, 100, 30), normalMillis))
        .isEqualTo(1.5);
    assertThat(NormalLatency.findSecondsToNormal(createIntervals(900, 40, 101), normalMillis))
        .isNull();
  }

  private static List<LatencySummary> createIntervals(int... p99Millis) {
    return IntStream.of(p99Millis)
        .mapToObj(millis -> new LatencySummary(100, 1, millis, millis, millis))
        .toList();
  }
}
