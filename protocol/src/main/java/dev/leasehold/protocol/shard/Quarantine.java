package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Added;

/**
 * The object runs no script until an operator lifts the quarantine. If the runtime has set it, a
 * release above {@code release} also lifts it.
 *
 * @param handlerId the suspended handler that caused it, or 0. The next owner fails that handler,
 *     which would otherwise resume on its defective release
 * @param isInferred the cause was not observed, but concluded from lease expiries; see {@link
 *     ShardRequest.ReportSurvivedProbe}
 */
public record Quarantine(
    int release, String reason, long handlerId, boolean isInferred, @Added Origin origin) {
  /** Who has set a quarantine. */
  public enum Origin {
    /** Formats 1 and 2 did not record it. */
    UNKNOWN,
    OPERATOR,
    RUNTIME
  }

  public Quarantine(int release, String reason, long handlerId) {
    this(release, reason, handlerId, /* isInferred= */ false, Origin.RUNTIME);
  }

  public Quarantine(int release, String reason) {
    this(release, reason, 0);
  }

  public static Quarantine inferFromWorkerDeaths(int release) {
    return new Quarantine(
        release,
        "Its worker died 5 times in a row while running it",
        0,
        /* isInferred= */ true,
        Origin.RUNTIME);
  }

  public static Quarantine createManual(String reason) {
    return new Quarantine(0, reason, 0, /* isInferred= */ false, Origin.OPERATOR);
  }

  /** Returns whether an operator has set it, or may have. */
  public boolean isManual() {
    return origin != Origin.RUNTIME && handlerId == 0 && !isInferred;
  }

  /** {@code keepsUnknownOrigin} is false for the rule of formats 1 and 2. */
  public boolean isLiftedBy(int activeRelease, boolean keepsUnknownOrigin) {
    return release < activeRelease
        && !(keepsUnknownOrigin ? isManual() : origin == Origin.OPERATOR);
  }

  /** A worker's late report must not turn a manual quarantine into one that a release lifts. */
  public boolean canBeReplacedBy(Quarantine other) {
    return !isManual() || other.origin != Origin.RUNTIME;
  }

  /** Release numbers and handler IDs of an export mean nothing in the cluster that imports it. */
  public Quarantine convertForImport(int activeRelease) {
    return new Quarantine(
        activeRelease, reason, 0, isInferred, isManual() ? Origin.OPERATOR : Origin.RUNTIME);
  }
}
