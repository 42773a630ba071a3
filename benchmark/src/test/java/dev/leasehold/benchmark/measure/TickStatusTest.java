package dev.leasehold.benchmark.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.benchmark.load.LatencySummary;
import org.junit.jupiter.api.Test;

class TickStatusTest {
  private static final int OBJECT_COUNT = 1000;
  private static final LatencySummary ON_TIME = new LatencySummary(OBJECT_COUNT, 5, 10, 10, 20);
  private static final LatencySummary LATE = new LatencySummary(2000, 5000, 5000, 5000, 10_000);
  private static final LatencySummary NO_TICKS = new LatencySummary(0, 0, 0, 0, 0);
  private static final LatencySummary ONE_WORKER_STALLED = new LatencySummary(950, 5, 10, 10, 20);

  private int intervalCount;

  @Test
  void waitsThroughStallsAndTheCatchUpThatFollows() {
    assertThat(observeIntervals(LATE, NO_TICKS, LATE, ONE_WORKER_STALLED, LATE, ON_TIME))
        .isEqualTo(TickStatus.ON_SCHEDULE);
    assertThat(intervalCount).isEqualTo(6);
  }

  @Test
  void reportsCatchingUpOnlyWhileLateTicksRun() {
    assertThat(observeIntervals(NO_TICKS, LATE)).isEqualTo(TickStatus.CATCHING_UP);
  }

  @Test
  void reportsAStallIfSomeObjectsNeverResume() {
    assertThat(observeIntervals(LATE, ONE_WORKER_STALLED)).isEqualTo(TickStatus.STALLED);
  }

  @Test
  void waitsForALongCatchUpWhileItsBacklogShrinks() {
    assertThat(
            TickStatus.waitForCatchUp(
                OBJECT_COUNT, 200_000, () -> ++intervalCount < 100 ? LATE : ON_TIME))
        .isEqualTo(TickStatus.ON_SCHEDULE);
    assertThat(TickStatus.waitForCatchUp(OBJECT_COUNT, 200_000, () -> LATE))
        .isEqualTo(TickStatus.CATCHING_UP);
    var fallingBehind = new LatencySummary(900, 5000, 5000, 5000, 10_000);
    assertThat(TickStatus.waitForCatchUp(OBJECT_COUNT, 200_000, () -> fallingBehind))
        .isEqualTo(TickStatus.CATCHING_UP);
  }

  /** The last of {@code intervals} repeats. */
  private TickStatus observeIntervals(LatencySummary... intervals) {
    return TickStatus.waitUntilOnSchedule(
        OBJECT_COUNT, () -> intervals[Math.min(intervalCount++, intervals.length - 1)]);
  }
}
