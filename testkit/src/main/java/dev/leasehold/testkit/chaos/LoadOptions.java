package dev.leasehold.testkit.chaos;

import dev.leasehold.testkit.history.WorkloadOptions;

/**
 * The settings of a {@link CheckedLoad}.
 *
 * @param usesShortTimeouts whether some operations time out after 1 s or are never retried, which
 *     leaves attempts in the system that race with their retries
 * @param checksTickSchedule false if the test pauses ticks or stops the world for longer than it
 *     waits for ticks to catch up
 */
public record LoadOptions(
    long seed,
    WorkloadOptions workload,
    int operationsPerSecond,
    boolean usesShortTimeouts,
    boolean checksTickSchedule) {
  public LoadOptions {
    if (operationsPerSecond < 1) {
      throw new IllegalArgumentException(
          "operationsPerSecond (%d) must be at least 1".formatted(operationsPerSecond));
    }
  }

  /**
   * Returns a load that two cores carry beside six nodes; {@code keyPrefix} must be new to the
   * cluster.
   */
  public static LoadOptions createSmall(String keyPrefix) {
    return new LoadOptions(
        keyPrefix.hashCode(), WorkloadOptions.createSmall(keyPrefix), 60, false, true);
  }

  LoadOptions withoutShortTimeouts() {
    return new LoadOptions(seed, workload, operationsPerSecond, false, checksTickSchedule);
  }

  public LoadOptions withoutTickScheduleCheck() {
    return new LoadOptions(seed, workload, operationsPerSecond, usesShortTimeouts, false);
  }
}
