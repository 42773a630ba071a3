package dev.leasehold.script.engine;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.engine.CleanupReport.Outcome;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.graal.WriteRecorder.Write;
import dev.leasehold.script.replay.FirstRun;
import dev.leasehold.script.replay.FirstRun.Change;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.Numbers;
import dev.leasehold.script.state.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Withholds what the cleanups of an undone step do beyond their {@link FirstRun}. Undoing also
 * resets the variables that recorded a successful call, so they could refund that call. Each
 * difference is reported. See journal/decisions/scripts/failed-turns.md.
 */
final class CleanupFilter extends CleanupRecorder {
  /** The changes of a first run that no step has repeated yet, by target. */
  static final class Allowance {
    private final Map<Integer, List<Change>> changes = new HashMap<>();

    /** Whether this step or an earlier one has exceeded it. */
    private boolean isExceeded;

    /** False for a first run without a summary, as in format 3, which lists only whole arrays. */
    private final boolean hasElementChanges;

    private final long timeMillis;

    private Allowance(List<Change> firstChanges, boolean hasElementChanges, long timeMillis) {
      this.timeMillis = timeMillis;
      this.hasElementChanges = hasElementChanges;
      firstChanges.forEach(change -> getChanges(change.target()).add(change));
    }

    private Allowance(Allowance original) {
      this(
          original.changes.values().stream().flatMap(List::stream).toList(),
          original.hasElementChanges,
          original.timeMillis);
      isExceeded = original.isExceeded;
    }

    private List<Change> getChanges(int target) {
      return changes.computeIfAbsent(target, _ -> new ArrayList<>(1));
    }
  }

  /** A cleanup may poll until it gets a real response. */
  static final int MAX_SKIPPED_OPERATIONS = 1000;

  /** Null if no first run has reached the cleanups. Changes are only reported then. */
  private final @Nullable Allowance allowance;

  /** Whether the handler's local variables differ from those of the first run. */
  private boolean hasOtherLocals = true;

  private CleanupFilter(Step step, Transaction transaction, @Nullable Allowance allowance) {
    super(step, transaction);
    this.allowance = allowance;
  }

  /**
   * Returns null unless {@code step} repeats or continues the cleanups of an undone step, or
   * cancels a handler whose {@code finally} may depend on a call.
   */
  static @Nullable CleanupFilter createIfNeeded(Step step, Transaction transaction) {
    Continuation.Operation operation = step.findResumingOperation();
    Allowance allowance = operation == null ? null : operation.allowance;
    FirstRun firstRun = StepInput.findFirstRun(step.input);
    if (firstRun == null && allowance == null && !isUncertainCancellation(step)) {
      return null;
    }
    if (allowance != null) {
      // An undone step must leave the allowance as replay will find it.
      allowance = new Allowance(allowance);
    } else if (firstRun != null && firstRun.changes() != null) {
      allowance =
          new Allowance(
              firstRun.changes(), StepInput.findSummary(step.input) != null, firstRun.timeMillis());
    }
    CleanupFilter filter = new CleanupFilter(step, transaction, allowance);
    if (!(step.input instanceof StepInput.Rerun)) {
      filter.recordAllCode();
    }
    return filter;
  }

  private static boolean isUncertainCancellation(Step step) {
    return step.input instanceof StepInput.Cancel cancel
        && cancel.stage() == StepInput.Cancel.Stage.UNCERTAIN;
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
      step.getReport().addBalanceChange(Outcome.WITHHELD, currency, difference - granted);
    }
    return granted == 0 ? 0 : super.recordBalanceChange(currency, granted);
  }

  /** Follows the step's jobs. */
  void compareLocals() {
    if (step.input instanceof StepInput.Rerun rerun && rerun.firstRun() != null) {
      // The result is logged, because compiled and interpreted code have different checksums.
      int firstChecksum = rerun.firstRun().localsChecksum();
      hasOtherLocals =
          step.hostAccess.observeNumber(_ -> step.hashWaitingLocals() == firstChecksum ? 0 : 1)
              == 1;
    }
  }

  /** Follows {@link #compareLocals}. */
  void filterEffects() {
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
    Continuation.Operation operation = step.continuation.findOperation(operationIndex);
    if (limits.hasElementChanges
        && effect.beginsOperation()
        && operation != null
        && operation.isSleep) {
      // A sleep refunds nothing, but the code that follows it must be filtered.
      hasOtherLocals = true;
    } else {
      step.withholdEffect(effectIndex, operationIndex);
    }
  }

  /** Returns the writes, by element for each array whose elements have kept their indexes. */
  private Map<Location, Write> splitArrayWrites(ChangeTracker tracker) {
    Map<Location, Write> writes = new LinkedHashMap<>(state.writes);
    state.elementWrites.forEach(
        (array, elements) -> {
          if (tracker.hasOnlyNumberWrites(array) && !isPermutation(elements.values())) {
            writes.remove(new Location(array, null));
            writes.putAll(elements);
          }
        });
    return writes;
  }

  /** Withholding a part of a sort or a swap would lose an element. */
  private boolean isPermutation(Collection<Write> writes) {
    return writes.size() > 1
        && writes.stream()
            .map(write -> hashValue(write.originalValue))
            .sorted()
            .toList()
            .equals(writes.stream().map(write -> hashValue(write.value)).sorted().toList());
  }

  private void filterWrites(Allowance limits) {
    ChangeTracker tracker = step.hostAccess.tracker;
    Map<Location, Write> writes =
        limits.hasElementChanges && tracker != null ? splitArrayWrites(tracker) : state.writes;
    writes.forEach(
        (location, write) -> {
          if (location.node().isSaved()
              && (location.key() == null || !Objects.equals(write.originalValue, write.value))) {
            filterWrite(location, write, limits);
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
    // A withheld call does not end the turn, so failed code that has run again is not undone.
    boolean hasFinalValue =
        write.elements.isEmpty()
            && !(limits.hasElementChanges && step.withheldOperation != null)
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
    boolean isExcessive = Math.abs(excess) > Compensations.TOLERANCE;
    boolean isAllowed =
        key == null
            ? !isExcessive
                && write.elements.stream().map(this::hashValue).allMatch(valueHashes::contains)
            : write.value instanceof Number || valueHashes.contains(valueHash);
    if (allowed.isEmpty() || !isAllowed) {
      CompensationFilter filter = step.hostAccess.compensationFilter;
      if (filter != null
          && allowed.isEmpty()
          && !limits.getChanges(hashFinalLocation(location)).isEmpty()) {
        // Only the undone code wrote this location in the first run, so the write may reverse that.
        filter.compensations.mayHaveUndonePayment = true;
      }
      reportWrite(Outcome.WITHHELD, location, write, write.increment);
      step.restoreValue(location, write.originalValue);
      return;
    }
    double firstDeadline = step.shiftDeadline(write.value, limits.timeMillis);
    boolean isTime =
        step.isCurrentTime(write.value)
            || (!Double.isNaN(firstDeadline)
                && valueHashes.contains(hashValue(Numbers.boxNumber(firstDeadline))));
    // A replay of format 3 must withhold what version 0.3.0 did.
    if (isExcessive
        && !(limits.hasElementChanges && isTime)
        && !valueHashes.contains(valueHash)
        && location.readValue() instanceof Number number) {
      reportWrite(Outcome.WITHHELD, location, write, excess);
      step.restoreValue(location, Numbers.boxNumber(number.doubleValue() - excess));
    }
    // A later step must not add the same amount again.
    allowed.add(new Change(allowed.getFirst().target(), allowed.getFirst().value(), -granted));
  }

  /**
   * Filters the state changes. Requires that recording has stopped, and that the views are flushed.
   */
  void finishStep() {
    if (allowance != null) {
      filterWrites(allowance);
      allowance.isExceeded |= step.getReport().hasFinding(Outcome.WITHHELD);
      if (hasOtherLocals || allowance.isExceeded) {
        step.listNewOperations().forEach(operation -> operation.allowance = allowance);
      }
    }
    if (allowance == null || isUncertainCancellation(step)) {
      reportUncomparedChanges();
    }
  }

  boolean hasAllowance() {
    return allowance != null;
  }

  /** Follows {@link #finishStep}, and includes the handler's earlier steps. */
  boolean hasWithheldChange() {
    return allowance != null && allowance.isExceeded;
  }

  private void reportUncomparedChanges() {
    ChangeTracker tracker = step.hostAccess.tracker;
    Map<Location, Write> writes = tracker == null ? state.writes : splitArrayWrites(tracker);
    writes.forEach(
        (location, write) -> {
          if (!step.restoredLocations.contains(location)) {
            reportWrite(Outcome.SAVED, location, write, write.increment);
          }
        });
    balanceChanges.forEach(
        (name, sum) -> step.getReport().addFinding(Outcome.SAVED, name + " " + Math.abs(sum)));
    for (int effectIndex = 0; effectIndex < step.hostAccess.getNextEffectIndex(); effectIndex++) {
      if (!step.hostAccess.describeEffect(effectIndex).isBalanceChange()
          && !step.hostAccess.isDiscarded(effectIndex)) {
        step.getReport().addEffect(Outcome.SAVED, effectIndex);
      }
    }
  }

  /**
   * Appends {@code other} to {@code report}. A result of {@link CleanupReport#toFailure} keeps its
   * reason and details.
   */
  static @Nullable Failure mergeReport(@Nullable Failure report, @Nullable Failure other) {
    if (report == null || other == null) {
      return report == null ? other : report;
    }
    return !StepResult.AMBIGUOUS_CLEANUP_REASON.equals(report.reason())
        ? Failures.combineFailures(List.of(report, other))
        : new Failure(
            report.code(),
            report.message() + "\n" + other.message(),
            report.reason(),
            report.details());
  }

  private void reportWrite(Outcome outcome, Location location, Write write, double increment) {
    CleanupReport report = step.getReport();
    if (location.key() == null) {
      report.addArrayChange(outcome, location, increment, write.elements);
    } else if (write.value instanceof Number) {
      report.addIncrement(outcome, location, increment);
    } else {
      report.addAssignment(outcome, location, write.originalValue);
    }
  }
}
