package dev.leasehold.benchmark.measure;

import dev.leasehold.benchmark.load.LatencySummary;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** What the ticks of one tick interval, in which every object has one, show about a cluster. */
public enum TickStatus {
  ON_SCHEDULE,

  /** Missed ticks are running. Pausing ticks now would postpone the rest of them. */
  CATCHING_UP,

  /** Ticks are missing and none is late. Only later intervals show whether they are lost. */
  STALLED;

  private static final double MAX_LATENESS_MILLIS = 1000;

  /** Allows for ticks whose lateness moves them past the end of the observed interval. */
  private static final double MIN_TICK_FRACTION = 0.99;

  private static final int MAX_CATCH_UP_INTERVAL_COUNT = 15;

  /** 60 s, after which missing ticks count as lost. */
  private static final int MAX_STALL_INTERVAL_COUNT = 30;

  /** Calls {@code observeInterval} until ticks are on schedule or the wait has timed out. */
  public static TickStatus waitUntilOnSchedule(
      int objectCount, Supplier<LatencySummary> observeInterval) {
    for (int intervalCount = 1; ; intervalCount++) {
      LatencySummary lateness = observeInterval.get();
      if (lateness.maxMillis() > MAX_LATENESS_MILLIS) {
        if (intervalCount >= MAX_CATCH_UP_INTERVAL_COUNT) {
          return CATCHING_UP;
        }
      } else if (lateness.count() >= MIN_TICK_FRACTION * objectCount) {
        return ON_SCHEDULE;
      } else if (intervalCount >= MAX_CATCH_UP_INTERVAL_COUNT + MAX_STALL_INTERVAL_COUNT) {
        return STALLED;
      }
    }
  }

  /**
   * Continues the wait after {@link #CATCHING_UP} for as long as the backlog of ticks shrinks, and
   * until {@code maxBacklog} of them have run.
   */
  public static TickStatus waitForCatchUp(
      int objectCount, long maxBacklog, Supplier<LatencySummary> observeInterval) {
    LongAdder extraTickCount = new LongAdder();
    while (true) {
      long previousCount = extraTickCount.sum();
      TickStatus status =
          waitUntilOnSchedule(
              objectCount,
              () -> {
                LatencySummary lateness = observeInterval.get();
                extraTickCount.add(lateness.count() - objectCount);
                return lateness;
              });
      if (status != CATCHING_UP
          || extraTickCount.sum() <= previousCount
          || extraTickCount.sum() > maxBacklog) {
        return status;
      }
    }
  }
}
