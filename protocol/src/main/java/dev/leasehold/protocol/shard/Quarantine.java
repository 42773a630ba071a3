package dev.leasehold.protocol.shard;

/**
 * The object runs no script until an operator, or a release above {@code release}, lifts the
 * quarantine.
 *
 * @param handlerId the suspended handler that caused it, or 0. The next owner fails that handler,
 *     which would otherwise resume on its defective release
 * @param isInferred the cause was not observed, but concluded from lease expiries; see {@link
 *     ShardRequest.ReportSurvivedProbe}
 */
public record Quarantine(int release, String reason, long handlerId, boolean isInferred) {
  public Quarantine(int release, String reason, long handlerId) {
    this(release, reason, handlerId, false);
  }

  public Quarantine(int release, String reason) {
    this(release, reason, 0);
  }

  public static Quarantine inferFromWorkerDeaths(int release) {
    return new Quarantine(release, "Its worker died 5 times in a row while running it", 0, true);
  }
}
