package dev.leasehold.script.engine;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.graal.WriteRecorder.Write;
import dev.leasehold.script.replay.FirstRun;
import dev.leasehold.script.replay.FirstRun.Change;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.InvalidValueException;
import dev.leasehold.script.state.Numbers;
import dev.leasehold.script.state.ObjectNode;
import dev.leasehold.script.state.SortedMapNode;
import dev.leasehold.script.state.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Withholds what the cleanups of an undone step do beyond their {@link FirstRun}. Undoing also
 * resets the variables that recorded a successful call, so they could refund that call. Each
 * difference is reported. See journal/failed-turns.md.
 */
final class CleanupFilter extends CleanupRecorder {
  /** The changes of a first run that no step has repeated yet, by target. */
  static final class Allowance {
    private final Map<Integer, List<Change>> changes = new HashMap<>();

    /** Whether this step or an earlier one has exceeded it. */
    private boolean isExceeded;

    private Allowance(List<Change> firstChanges) {
      firstChanges.forEach(change -> getChanges(change.target()).add(change));
    }

    private Allowance(Allowance original) {
      this(original.changes.values().stream().flatMap(List::stream).toList());
      isExceeded = original.isExceeded;
    }

    private List<Change> getChanges(int target) {
      return changes.computeIfAbsent(target, _ -> new ArrayList<>(1));
    }
  }

  /** A cleanup may poll until it gets a real response. */
  static final int MAX_SKIPPED_OPERATIONS = 1000;

  private static final int MAX_FINDING_COUNT = 32;
  private static final int MAX_FINDING_LENGTH = 1024;

  /** Sums of fractions depend on the number that they were added to. */
  private static final double INCREMENT_TOLERANCE = 1e-6;

  private final Transaction transaction;

  /** Null if the first run ended before its cleanups. Changes are only reported then. */
  private final @Nullable Allowance allowance;

  private final List<String> findings = new ArrayList<>();
  private int skippedOperationCount;

  /** Whether the handler's local variables differ from those of the first run. */
  private boolean hasOtherLocals = true;

  private CleanupFilter(Step step, Transaction transaction, @Nullable Allowance allowance) {
    super(step, transaction);
    this.transaction = transaction;
    this.allowance = allowance;
  }

  /** Returns null unless {@code step} repeats or continues the cleanups of an undone step. */
  static @Nullable CleanupFilter createIfNeeded(Step step, Transaction transaction) {
    Continuation.Operation operation = step.findResumingOperation();
    Allowance allowance = operation == null ? null : operation.allowance;
    FirstRun firstRun = StepInput.findFirstRun(step.input);
    if (firstRun == null && allowance == null) {
      return null;
    }
    if (allowance != null) {
      // An undone step must leave the allowance as replay will find it.
      allowance = new Allowance(allowance);
    } else if (firstRun != null && firstRun.changes() != null) {
      allowance = new Allowance(firstRun.changes());
    }
    CleanupFilter filter = new CleanupFilter(step, transaction, allowance);
    if (!(step.input instanceof StepInput.Rerun)) {
      filter.recordAllCode();
    }
    return filter;
  }

  @Override
  long recordBalanceChange(String currency, long difference) {
    if (allowance == null) {
      return super.recordBalanceChange(currency, difference);
    }
    String name = nameBalanceChange(currency, difference);
    List<Change> allowed = allowance.getChanges(name.hashCode());
    long limit = allowed.isEmpty() ? 0 : (long) allowed.removeFirst().increment();
    long granted = Math.clamp(difference, Math.min(0, limit), Math.max(0, limit));
    allowed.add(new Change(name.hashCode(), 0, (double) (limit - granted)));
    if (granted != difference) {
      addFinding(name + " " + Math.abs(difference - granted));
    }
    return granted;
  }

  /** Follows the step's jobs. A withheld operation resolves to {@code undefined} at once. */
  void filterEffects() {
    if (step.input instanceof StepInput.Rerun rerun && rerun.firstRun() != null) {
      // The result is logged, because compiled and interpreted code have different checksums.
      int firstChecksum = rerun.firstRun().localsChecksum();
      hasOtherLocals =
          step.hostAccess.observeNumber(_ -> step.hashWaitingLocals() == firstChecksum ? 0 : 1)
              == 1;
    }
    while (allowance != null && !operationIndexes.isEmpty()) {
      for (var entry : operationIndexes.entrySet()) {
        filterEffect(entry.getKey(), entry.getValue(), allowance);
      }
      operationIndexes.clear();
      step.release.promises.runJobs();
    }
  }

  private void filterEffect(int effectIndex, int operationIndex, Allowance limits) {
    EffectDescription effect = step.hostAccess.describeEffect(effectIndex);
    int target = effect.target().hashCode();
    // The legs of an exchange are computed later, from the local variables.
    if (effect.isBalanceChange()
        || (limits.getChanges(target).remove(new Change(target, effect.arguments().hashCode(), 0))
            && !(effect.isExchange() && hasOtherLocals))) {
      return;
    }
    addFinding(effect.target() + " " + effect.arguments());
    step.hostAccess.discardEffect(effectIndex);
    // A cancellation has already rejected the operation.
    if (effect.beginsOperation() && step.continuation.findOperation(operationIndex) != null) {
      if (++skippedOperationCount > MAX_SKIPPED_OPERATIONS) {
        throw new InvalidValueException(
            "The cleanups of a failed turn began over "
                + MAX_SKIPPED_OPERATIONS
                + " operations that were withheld");
      }
      step.skipOperation(operationIndex);
    }
  }

  private void filterWrites() {
    state.writes.forEach(
        (location, write) -> {
          if (allowance != null
              && location.node().isSaved()
              && (location.key() == null || !Objects.equals(write.originalValue, write.value))) {
            filterWrite(location, write, allowance);
          }
        });
  }

  private void filterWrite(Location location, Write write, Allowance limits) {
    String key = location.key();
    List<Change> allowed = limits.getChanges(hashLocation(location.node().getId(), key));
    if (allowed.isEmpty()) {
      // The failed code may have replaced the container with one that had no ID yet.
      allowed = limits.getChanges(hashLocation(0, key));
    }
    boolean hasFinalValue =
        write.elements.isEmpty()
            && limits.getChanges(hashFinalLocation(location)).stream()
                .anyMatch(change -> change.value() == hashValue(write.value));
    if (hasFinalValue) {
      return;
    }
    Set<Integer> valueHashes = allowed.stream().map(Change::value).collect(Collectors.toSet());
    int valueHash = hashValue(write.value);
    double limit = allowed.stream().mapToDouble(Change::increment).filter(Double::isFinite).sum();
    double granted = Math.clamp(write.increment, Math.min(0, limit), Math.max(0, limit));
    double excess = write.increment - granted;
    boolean isExcessive = Math.abs(excess) > INCREMENT_TOLERANCE;
    boolean isAllowed =
        key == null
            ? !isExcessive
                && write.elements.stream().map(this::hashValue).allMatch(valueHashes::contains)
            : write.value instanceof Number || valueHashes.contains(valueHash);
    if (allowed.isEmpty() || !isAllowed) {
      addWriteFinding(location, write, write.increment);
      restoreValue(location, write.originalValue);
      return;
    }
    if (isExcessive
        && !valueHashes.contains(valueHash)
        && location.readValue() instanceof Number number) {
      addWriteFinding(location, write, excess);
      restoreValue(location, Numbers.boxNumber(number.doubleValue() - excess));
    }
    // A later step must not add the same amount again.
    allowed.add(new Change(allowed.getFirst().target(), allowed.getFirst().value(), -granted));
  }

  private void restoreValue(Location location, @Nullable Object value) {
    String key = location.key();
    if (key == null) {
      transaction.undoChange(location.node());
    } else if (location.node() instanceof SortedMapNode map) {
      map.put(transaction, key, value);
    } else if (value == null) {
      ((ObjectNode) location.node()).delete(transaction, key);
    } else {
      ((ObjectNode) location.node()).restoreEntry(transaction, key, value);
    }
  }

  /**
   * Filters the state changes. Requires that recording has stopped, and that the views are flushed.
   * Returns the report of all differences, or null if there is none.
   */
  @Nullable Failure finishStep() {
    if (allowance == null) {
      reportUncomparedChanges();
    } else {
      filterWrites();
      allowance.isExceeded |= !findings.isEmpty();
      if (hasOtherLocals || allowance.isExceeded) {
        step.listNewOperations().forEach(operation -> operation.allowance = allowance);
      }
    }
    if (findings.isEmpty()) {
      return null;
    }
    return createFailure(
        step,
        (allowance == null
                ? "Check whether that call required these changes, which were saved: "
                : "Check whether that call requires these changes, which were withheld: ")
            + String.join("; ", findings)
            + (findings.size() == MAX_FINDING_COUNT ? "; ..." : ""));
  }

  /** Follows {@link #finishStep}, and includes the handler's earlier steps. */
  boolean hasWithheldChange() {
    return allowance != null && allowance.isExceeded;
  }

  private void reportUncomparedChanges() {
    state.writes.forEach((location, write) -> addWriteFinding(location, write, write.increment));
    balanceChanges.forEach((name, sum) -> addFinding(name + " " + Math.abs(sum)));
    for (int effectIndex : operationIndexes.keySet()) {
      EffectDescription effect = step.hostAccess.describeEffect(effectIndex);
      if (!effect.isBalanceChange()) {
        addFinding(effect.target() + " " + effect.arguments());
      }
    }
  }

  static Failure createFailure(Step step, String consequence) {
    return new Failure(
        ErrorCode.SCRIPT_ERROR,
        "A turn failed after a call had succeeded. " + consequence + step.describeLocation(),
        StepResult.AMBIGUOUS_CLEANUP_REASON,
        null);
  }

  /** Appends {@code other} to a result of {@link #finishStep}, or else returns {@code other}. */
  static @Nullable Failure mergeReport(@Nullable Failure report, @Nullable Failure other) {
    if (report == null || !StepResult.AMBIGUOUS_CLEANUP_REASON.equals(report.reason())) {
      return other;
    }
    return other == null
        ? report
        : new Failure(
            report.code(),
            report.message() + "\n" + other.message(),
            report.reason(),
            other.details());
  }

  private void addWriteFinding(Location location, Write write, double increment) {
    // Finding a path takes linear time.
    if (findings.size() < MAX_FINDING_COUNT) {
      String key = location.key();
      addFinding(
          location.node().findPath().replaceFirst("^\\.", "")
              + (key == null ? ".length" : InvalidValueException.formatEntry(key, 0))
              + (write.value instanceof Number
                  ? " += " + Numbers.boxNumber(increment)
                  : " = " + describeValue(write.value))
              + (write.elements.isEmpty()
                  ? ""
                  : " "
                      + write.elements.stream()
                          .limit(MAX_FINDING_COUNT)
                          .map(this::describeValue)
                          .toList()));
    }
  }

  private String describeValue(@Nullable Object value) {
    return Values.describe(step.continuation.views.toScriptValue(value));
  }

  private void addFinding(String text) {
    if (findings.size() < MAX_FINDING_COUNT) {
      findings.add(text.substring(0, Math.min(text.length(), MAX_FINDING_LENGTH)));
    }
  }
}
