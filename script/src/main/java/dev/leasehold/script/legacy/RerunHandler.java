package dev.leasehold.script.legacy;

import dev.leasehold.script.legacy.ChangeSummary.Target;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What is known about a handler with a {@link StoredRerun}. It continues as plain JavaScript, whose
 * {@code catch} or {@code finally} could refund a payment that the rerun has undone. The version
 * that wrote the rerun would withhold such a change; here it terminates the handler.
 */
public final class RerunHandler {
  private static final Pattern JSON_NUMBER =
      Pattern.compile("(?<=^|[:,\\[])-?(\\d+(?:\\.\\d+)?(?:e[+-]?\\d+)?)(?=$|[,\\]}])");

  /** The increases, or the decreases, of one key. Its container may be replaced by a copy. */
  private record Direction(boolean isBalance, @Nullable String key, boolean isIncrease) {
    static Direction create(Target target, boolean isIncrease) {
      return new Direction(target.nodeId() == Target.LEDGER_ID, target.key(), isIncrease);
    }
  }

  /** Numbers the {@code catch} blocks and callbacks. */
  int catchCount;

  /** The cleanup of each running {@code for await} loop; see {@link AsyncLoopNodes}. */
  final Map<Object, Cleanup> loopClosings = new HashMap<>();

  private final Map<Direction, Double> undoneAmounts = new HashMap<>();

  /**
   * What remains of the increases that followed the error in the undone runs, by target hash. The
   * key of a call has the value 0.
   */
  private final Map<Integer, Double> expectedIncreases = new HashMap<>();

  /** The numbers in the messages of those runs. */
  private final Set<Double> expectedNumbers = new HashSet<>();

  private boolean hasSuccessfulCall;

  /** Whether undone code may have recorded a successful call in a flag that a cleanup reads. */
  private boolean mayHaveLostFlag;

  private boolean hasOtherLocals;
  private boolean isFormat3;

  public void recordSuccessfulCall() {
    hasSuccessfulCall = true;
  }

  /** {@code hasOtherLocals} if the rerun left other local variables than the undone run. */
  public void addRerun(StoredRerun rerun, boolean hasOtherLocals) {
    isFormat3 = rerun.history() == null;
    this.hasOtherLocals |= hasOtherLocals;
    mayHaveLostFlag |= hasOtherLocals;
    if (rerun.firstRun() != null) {
      rerun
          .firstRun()
          .increments()
          .forEach((hash, sum) -> expectedIncreases.merge(hash, sum, Math::max));
    }
    ChangeSummary summary = rerun.history() == null ? null : rerun.history().summary();
    if (summary == null) {
      return;
    }
    // No code receives the error of a branch that unwinds through all its cleanups.
    boolean isErrorDiscarded =
        rerun.continuedError() != null
            && rerun.continuedError().cleanupDepth() == Integer.MAX_VALUE;
    mayHaveLostFlag |=
        hasSuccessfulCall
            && !isErrorDiscarded
            && (!rerun.skippedTries().isEmpty() || summary.ordinaryWriteCount() > 0);
    for (ChangeSummary.Amount amount : summary.amounts()) {
      undoneAmounts.merge(
          Direction.create(amount.target(), amount.isIncrease()), amount.ordinary(), Double::sum);
      if (amount.isIncrease()) {
        expectedIncreases.merge(
            hashTarget(amount.target()), amount.cleanup() + amount.recovery(), Math::max);
      }
    }
    for (ChangeSummary.Message message : summary.messages()) {
      expectedNumbers.addAll(listNumbers(message.arguments()));
    }
  }

  /**
   * Records a net change of a step. {@code isRerun} if that was the argument of {@link #addRerun}.
   */
  public void recordChange(Target target, double difference, boolean isRerun) {
    if (isRerun) {
      undoneAmounts.computeIfPresent(
          Direction.create(target, difference > 0), (_, amount) -> amount - Math.abs(difference));
    } else if (difference > 0) {
      expectedIncreases.merge(hashTarget(target), -difference, Double::sum);
    }
  }

  /** Repeats the hash that formats 3 and 4 stored for an increase of {@code target}. */
  private static int hashTarget(Target target) {
    return target.nodeId() == Target.LEDGER_ID
        ? ("mint " + target.key()).hashCode()
        : Long.hashCode((target.nodeId() + 1) * 0x9E3779B97F4A7C15L)
            + String.valueOf(target.key()).hashCode();
  }

  /**
   * Returns whether a failed turn is undone unless it ran a cleanup. Format 3 does not tell what
   * was undone, so its own rule still decides that.
   */
  public boolean undoesFailedTurns() {
    return isFormat3;
  }

  /** Returns whether a later turn's change of {@code target} may compensate for undone code. */
  public boolean mayCompensate(Target target, double difference) {
    return undoneAmounts.getOrDefault(Direction.create(target, difference < 0), 0.0) > 0
        || (difference > 0 && target.key() != null && isUndonePayment(difference))
        || (mayHaveLostFlag
            && difference > Math.max(0, expectedIncreases.getOrDefault(hashTarget(target), 0.0)));
  }

  /** As {@link #mayCompensate}, for the JSON {@code arguments} of a call or message. */
  public boolean mayCompensate(String arguments) {
    return listNumbers(arguments).stream()
        .anyMatch(
            number ->
                isUndonePayment(number) || (mayHaveLostFlag && !expectedNumbers.contains(number)));
  }

  /**
   * Returns whether the undone runs lacked a call that the handler makes with other variables.
   *
   * @param description the call as the earlier versions hashed it
   * @param isCompared whether the step is a rerun with a {@link StoredRerun#firstRun}
   */
  public boolean isUnexpectedCall(String description, boolean isCompared) {
    return (isCompared || hasOtherLocals) && !expectedIncreases.containsKey(description.hashCode());
  }

  private boolean isUndonePayment(double amount) {
    return undoneAmounts.entrySet().stream()
        .anyMatch(
            undone ->
                !undone.getKey().isIncrease
                    && undone.getKey().key != null
                    && undone.getValue() == amount);
  }

  private static List<Double> listNumbers(String json) {
    return JSON_NUMBER
        .matcher(json)
        .results()
        .map(match -> Double.valueOf(match.group(1)))
        .filter(number -> number != 0)
        .toList();
  }
}
