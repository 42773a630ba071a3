package dev.leasehold.benchmark;

import dev.leasehold.benchmark.load.LatencySummary;
import java.util.List;
import java.util.OptionalLong;

/** Finds when latency was normal again after a burst. */
final class BurstRecovery {
  private static final double NORMAL_LATENCY_FACTOR = 2;

  /**
   * Keeps a steady-state phase that was itself overloaded from making any latency count as normal.
   */
  private static final double MAX_NORMAL_MILLIS = 1000;

  private BurstRecovery() {}

  /**
   * Returns the highest p99 of one second that counts as normal: twice that of the worst
   * steady-state second.
   */
  static double computeNormalMillis(List<LatencySummary> steadyStateSeconds) {
    double steadyStateMillis =
        steadyStateSeconds.stream().mapToDouble(LatencySummary::p99Millis).max().orElse(0);
    return Math.min(MAX_NORMAL_MILLIS, NORMAL_LATENCY_FACTOR * steadyStateMillis);
  }

  /**
   * Returns the number of seconds after which all were normal, or nothing if the last one was not.
   */
  static OptionalLong findRecoverySeconds(
      List<LatencySummary> secondsAfterBurst, double normalMillis) {
    int secondCount = secondsAfterBurst.size();
    while (secondCount > 0 && secondsAfterBurst.get(secondCount - 1).p99Millis() <= normalMillis) {
      secondCount--;
    }
    return secondCount == secondsAfterBurst.size()
        ? OptionalLong.empty()
        : OptionalLong.of(secondCount);
  }
}
