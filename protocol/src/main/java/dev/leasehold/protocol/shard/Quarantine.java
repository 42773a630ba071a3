package dev.leasehold.protocol.shard;

/**
 * The object runs no script until an operator, or a release above {@code release}, lifts the
 * quarantine.
 *
 * @param handlerId the suspended handler that caused it, or 0. The next owner fails that handler,
 *     which would otherwise resume on its defective release
 */
public record Quarantine(int release, String reason, long handlerId) {
  /**
   * The one reason that is inferred, and not observed; see {@link
   * ShardRequest.ReportSurvivedProbe}.
   */
  public static final String WORKER_DEATHS_REASON =
      "Its worker died 4 times in a row while running it";

  public Quarantine(int release, String reason) {
    this(release, reason, 0);
  }
}
