package dev.leasehold.script.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the first run of a failed step did inside and outside its cleanups; see {@code
 * CompensationFilter}. It includes what waiting cleanups do if each response is {@code undefined}.
 *
 * @param cleanupTargets the locations that cleanups wrote
 * @param resumedTargets those to which {@link Origin#RESUMED_CLEANUP} assigned no amount
 * @param ordinaryWriteCount the number of locations that code outside cleanups wrote
 * @param otherChangeCount that code's effects and writes that are not amounts, unless a cleanup
 *     overwrote them
 * @param isTruncated whether the step had too many changes to list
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

  /** The kind of code that made a change. */
  public enum Origin {
    ORDINARY,
    /** The rest of a cleanup that an earlier step entered. */
    RESUMED_CLEANUP,
    /** A cleanup that the step entered, or that it leads to. */
    CLEANUP,
    /** A {@link #CLEANUP} of an earlier failed step of the handler. */
    FILTERED_CLEANUP,
    /** Code that follows the cleanups in a later step. */
    RECOVERY;

    public boolean isCleanup() {
      return this == CLEANUP || this == FILTERED_CLEANUP;
    }
  }

  /**
   * A state entry, an array's length or a balance.
   *
   * @param nodeId 0 for a container that is not saved yet, and {@link #LEDGER_ID} for a balance
   * @param key the key or the currency; null for an array
   */
  public record Target(long nodeId, @Nullable String key) {
    public static final long LEDGER_ID = -1;

    public Target {
      key = key == null ? null : normalizeText(key);
    }

    public boolean isBalance() {
      return nodeId == LEDGER_ID;
    }
  }

  /**
   * The sums of the increases, or of the decreases, of one target. All are positive or 0.
   *
   * @param ordinary includes {@code resumed}
   * @param reversed the part of {@code cleanup} that followed as much ordinary change in the other
   *     direction
   * @param values the latest values that cleanups wrote
   * @param isNet whether {@code ordinary} may be the result of changes in both directions
   */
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

  /**
   * A target that was written both inside and outside cleanups, and not only by amounts.
   *
   * @param valueHash of its final value; null if that is unknown
   * @param stepValueHash of its value before the waiting cleanups were continued, or null
   */
  public record Conflict(
      Target target,
      int ordinaryWriteCount,
      @Nullable Integer valueHash,
      @Nullable Integer stepValueHash) {}

  /** An effect that makes other code run. Long texts are truncated. */
  public record Message(Origin origin, String target, String arguments) {
    public Message {
      // A later step must repeat the message that a first run has continued to.
      origin = origin == Origin.FILTERED_CLEANUP ? Origin.CLEANUP : origin;
      target = normalizeText(target);
      arguments = normalizeText(arguments);
    }
  }

  /** Replaces lone surrogates as the log does, so that a replay compares the same texts. */
  private static String normalizeText(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return new String(text.getBytes(UTF_8), UTF_8);
      }
    }
    return text;
  }
}
