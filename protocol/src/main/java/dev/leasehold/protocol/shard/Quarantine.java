package dev.leasehold.protocol.shard;

/**
 * The object runs no script until an operator, or a release above {@code release}, lifts the
 * quarantine.
 */
public record Quarantine(int release, String reason) {
  /**
   * The one reason that is inferred, and not observed; see {@link
   * ShardRequest.ReportSurvivedProbe}.
   */
  public static final String WORKER_DEATHS_REASON =
      "Its worker died 4 times in a row while running it";
}
