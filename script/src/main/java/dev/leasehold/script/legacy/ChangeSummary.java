package dev.leasehold.script.legacy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record of format 4 about what a failed turn did inside and outside its cleanups, including
 * what waiting cleanups do if each response is {@code undefined}. Its components define the stored
 * bytes.
 */
public record ChangeSummary(
    List<Amount> amounts,
    List<Message> messages,
    List<Target> cleanupTargets,
    List<Target> resumedTargets,
    List<Conflict> conflicts,
    int ordinaryWriteCount,
    int otherChangeCount,
    boolean isTruncated) {
  public enum Origin {
    ORDINARY,
    RESUMED_CLEANUP,
    CLEANUP,
    FILTERED_CLEANUP,
    RECOVERY
  }

  /**
   * A state entry, an array's length or a balance.
   *
   * @param nodeId 0 for a container that was not saved yet, and {@link #LEDGER_ID} for a balance
   * @param key the key or the currency; null for an array's length
   */
  public record Target(long nodeId, @Nullable String key) {
    public static final long LEDGER_ID = -1;
  }

  /** The sums of the increases, or of the decreases, of one target, by the code that made them. */
  public record Amount(
      Target target,
      boolean isIncrease,
      double ordinary,
      double resumed,
      double cleanup,
      double reversed,
      double recovery,
      List<Double> values,
      boolean isNet) {}

  public record Conflict(
      Target target,
      int ordinaryWriteCount,
      @Nullable Integer valueHash,
      @Nullable Integer stepValueHash) {}

  public record Message(Origin origin, String target, String arguments) {}
}
