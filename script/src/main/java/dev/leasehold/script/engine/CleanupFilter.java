package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Withholds what the cleanups of an undone step do beyond their {@link FirstRun}. Undoing also
 * resets the variables that recorded a successful call, so they could refund that call. Each
 * difference is reported. See journal/failed-turns.md.
 */
final class CleanupFilter extends CleanupRecorder {
  /** The changes of a first run that no step has repeated yet, by target. */
  record Allowance(Map<Integer, List<Change>> changes) {
    static Allowance create(List<Change> firstChanges) {
      Allowance allowance = new Allowance(new HashMap<>());
      firstChanges.forEach(change -> allowance.getChanges(change.target()).add(change));
      return allowance;
    }

    private List<Change> getChanges(int target) {
      return changes.computeIfAbsent(target, _ -> new ArrayList<>(1));
    }
  }

  private static final int MAX_FINDING_COUNT = 32;
  private static final int MAX_FINDING_LENGTH = 1024;

  /** Sums of fractions depend on the number that they were added to. */
  private static final double INCREMENT_TOLERANCE = 1e-6;

  private final Transaction transaction;

  /** Null if the first run is incomplete. Nothing is withheld then. */
  private final @Nullable Allowance allowance;

  private final List<String> findings = new ArrayList<>();
  private boolean hasExchange;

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
      allowance =
          Allowance.create(allowance.changes.values().stream().flatMap(List::stream).toList());
    } else if (firstRun != null && firstRun.changes() != null) {
      allowance = Allowance.create(firstRun.changes());
    }
    if (firstRun != null) {
      step.hostAccess.setTimeMillis(firstRun.timeMillis());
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
      addFinding("withheld " + name + " " + Math.abs(difference - granted));
    }
    return granted;
  }

  /** Follows the step's jobs. A withheld operation resolves to {@code undefined} at once. */
  void filterEffects() {
    while (allowance != null && !operationIndexes.isEmpty()) {
      Map<Integer, EffectDescription> unmatched = new LinkedHashMap<>();
      for (int effectIndex : operationIndexes.keySet()) {
        EffectDescription effect = step.hostAccess.describeEffect(effectIndex);
        int target = effect.target().hashCode();
        if (allowance
            .getChanges(target)
            .remove(new Change(target, effect.arguments().hashCode(), 0))) {
          hasExchange |= effect.isExchange();
        } else if (!effect.isBalanceChange()) {
          unmatched.put(effectIndex, effect);
        }
      }
      unmatched.forEach(this::filterUnmatchedEffect);
      operationIndexes.clear();
      step.release.promises.runJobs();
    }
  }

  private void filterUnmatchedEffect(int effectIndex, EffectDescription effect) {
    String text = effect.target() + " " + effect.arguments();
    List<Change> allowed = requireNonNull(allowance).getChanges(effect.target().hashCode());
    if (!allowed.isEmpty()) {
      allowed.removeFirst();
      addFinding("saved with other arguments: " + text);
      return;
    }
    addFinding("withheld " + text);
    step.hostAccess.discardEffect(effectIndex);
    if (effect.beginsOperation()) {
      step.skipOperation(requireNonNull(operationIndexes.get(effectIndex)));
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
    int valueHash = hashWrite(location, write);
    if (hasFinalValue
        || allowed.stream()
            .anyMatch(
                change ->
                    change.value() == valueHash
                        && (key != null || change.increment() == write.increment))) {
      return;
    }
    double limit = allowed.stream().mapToDouble(Change::increment).filter(Double::isFinite).sum();
    double excess =
        write.increment - Math.clamp(write.increment, Math.min(0, limit), Math.max(0, limit));
    boolean isExcessive = Math.abs(excess) > INCREMENT_TOLERANCE;
    if (allowed.isEmpty() || (isExcessive && key == null)) {
      addWriteFinding("withheld ", location, write, write.increment);
      restoreValue(location, write.originalValue);
    } else if (isExcessive && location.readValue() instanceof Number number) {
      addWriteFinding("withheld ", location, write, excess);
      restoreValue(location, Numbers.boxNumber(number.doubleValue() - excess));
    } else if (key == null ? write.increment == limit : !(write.value instanceof Number)) {
      addWriteFinding("saved with another value: ", location, write, write.increment);
    }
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
    FirstRun firstRun = StepInput.findFirstRun(step.input);
    if (step.input instanceof StepInput.Cancel) {
      if (allowance == null) {
        reportUncomparedChanges();
      }
    } else if (firstRun == null || hasOtherLocals(firstRun)) {
      if (allowance == null || hasExchange) {
        addFinding("not compared: a cleanup continued with the earlier local variables");
      }
      step.listNewOperations().forEach(operation -> operation.allowance = allowance);
    }
    filterWrites();
    return createReport();
  }

  /** The result is logged, because compiled and interpreted code have different checksums. */
  private boolean hasOtherLocals(FirstRun firstRun) {
    return step.hostAccess.observeNumber(
            _ -> step.hashWaitingLocals() == firstRun.localsChecksum() ? 0 : 1)
        == 1;
  }

  private void reportUncomparedChanges() {
    state.writes.forEach(
        (location, write) -> addWriteFinding("not compared: ", location, write, write.increment));
    balanceChanges.forEach(
        (name, sum) -> addFinding("not compared: " + name + " " + Math.abs(sum)));
    for (int effectIndex : operationIndexes.keySet()) {
      EffectDescription effect = step.hostAccess.describeEffect(effectIndex);
      if (!effect.isBalanceChange()) {
        addFinding("not compared: " + effect.target() + " " + effect.arguments());
      }
    }
  }

  private @Nullable Failure createReport() {
    return findings.isEmpty()
        ? null
        : new Failure(
            ErrorCode.SCRIPT_ERROR,
            "A turn failed after a call had succeeded. Check whether its cleanups must compensate for that call: "
                + String.join("; ", findings)
                + (findings.size() == MAX_FINDING_COUNT ? "; ..." : "")
                + step.describeLocation(),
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

  private void addWriteFinding(String prefix, Location location, Write write, double increment) {
    // Finding a path takes linear time.
    if (findings.size() < MAX_FINDING_COUNT) {
      String key = location.key();
      addFinding(
          prefix
              + location.node().findPath().replaceFirst("^\\.", "")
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
