package dev.leasehold.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PlacementProgressTest {
  private static final long SECOND = 1_000_000_000L;

  private final PlacementProgress progress = new PlacementProgress(10_000);

  @Test
  void completesAtOnceWhenAllObjectsAreActive() {
    assertThat(progress.isComplete(10_000, 0)).isTrue();
  }

  @Test
  void toleratesAFewMovingObjectsOnlyAfterFiveUninterruptedSeconds() {
    assertThat(progress.isComplete(9_990, 0)).isFalse();
    assertThat(progress.isComplete(9_900, 6 * SECOND)).isFalse();
    assertThat(progress.isComplete(9_990, 7 * SECOND)).isFalse();
    assertThat(progress.isComplete(9_990, 11 * SECOND)).isFalse();
    assertThat(progress.isComplete(9_990, 12 * SECOND)).isTrue();
  }
}
