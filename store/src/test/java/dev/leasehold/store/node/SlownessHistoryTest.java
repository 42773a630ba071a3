package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.node.LeaderPolicy.Symptom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlownessHistoryTest {
  private static final long SECOND = 1_000_000_000L;

  private final SlownessHistory history = new SlownessHistory();

  @ParameterizedTest
  @CsvSource({
    "true, PACKET_LOSS, 4, true",
    "true, PACKET_LOSS, 15, false",
    "true, SLOW_PROCESSOR, 40, true",
    "true, SLOW_PROCESSOR, 90, false",
    "true, THROTTLING, 1, false",
    "true, LATENCY, 1, false",
    "false, PACKET_LOSS, 4, false",
    "false, SLOW_PROCESSOR, 40, false"
  })
  void onlySymptomThatFollowsLeadershipAtOnceIsCausedByLoad(
      boolean hasPeerResigned, Symptom symptom, int seconds, boolean isExpected) {
    history.recordRound(2, hasPeerResigned, 0);
    assertThat(history.isCausedByLoad(symptom, seconds * SECOND)).isEqualTo(isExpected);
  }

  @Test
  void recurringSymptomStaysCausedByLoadUntilItIsAbsentOrTheTermEnds() {
    history.recordRound(2, true, 0);
    for (long seconds = 4; seconds < 3_600; seconds += 100) {
      assertThat(history.isCausedByLoad(Symptom.PACKET_LOSS, seconds * SECOND)).isTrue();
      assertThat(history.isCausedByLoad(Symptom.THROTTLING, seconds * SECOND)).isFalse();
    }
    assertThat(history.isCausedByLoad(Symptom.PACKET_LOSS, 4_000 * SECOND)).isFalse();

    history.recordRound(3, true, 5_000 * SECOND);
    assertThat(history.isCausedByLoad(Symptom.PACKET_LOSS, 5_001 * SECOND)).isTrue();
    history.recordRound(5, false, 5_002 * SECOND);
    assertThat(history.isCausedByLoad(Symptom.PACKET_LOSS, 5_003 * SECOND)).isFalse();
  }
}
