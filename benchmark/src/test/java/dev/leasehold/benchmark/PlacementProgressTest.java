package dev.leasehold.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementProgressTest {
  private static final long SECOND = 1_000_000_000L;

  private final Set<String> activeIds =
      IntStream.range(0, 10_000)
          .mapToObj(index -> "orc/" + index)
          .collect(Collectors.toCollection(HashSet::new));
  private final PlacementProgress progress = new PlacementProgress(activeIds, () -> activeIds);

  @Test
  void waitsUntilEachObjectHasBeenActive() {
    activeIds.remove("orc/1");
    assertThat(progress.isComplete(9_999, 0)).isFalse();
    assertThat(progress.isComplete(9_999, 60 * SECOND)).isFalse();

    activeIds.add("orc/1");
    activeIds.remove("orc/2");
    assertThat(progress.isComplete(9_999, 61 * SECOND)).isTrue();
  }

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
