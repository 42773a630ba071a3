package dev.leasehold.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.benchmark.load.LatencySummary;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BurstRecoveryTest {
  @Test
  void recoveryEndsWithTheLastSlowSecond() {
    double normalMillis = BurstRecovery.computeNormalMillis(createSeconds(20, 50, 30));

    assertThat(
            BurstRecovery.findRecoverySeconds(createSeconds(900, 40, 101, 100, 30), normalMillis))
        .hasValue(3);
    assertThat(BurstRecovery.findRecoverySeconds(createSeconds(900, 40, 101), normalMillis))
        .isEmpty();
  }

  private static List<LatencySummary> createSeconds(int... p99Millis) {
    return IntStream.of(p99Millis)
        .mapToObj(millis -> new LatencySummary(100, 1, millis, millis, millis))
        .toList();
  }
}
