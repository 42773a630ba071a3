package dev.leasehold.script.engine;

import static dev.leasehold.script.engine.Compensations.TOLERANCE;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.script.engine.CleanupReport.Outcome;
import dev.leasehold.script.engine.Compensations.Account;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.replay.ChangeSummary;
import dev.leasehold.script.replay.ChangeSummary.Conflict;
import dev.leasehold.script.replay.ChangeSummary.Message;
import dev.leasehold.script.replay.ChangeSummary.Origin;
import dev.leasehold.script.replay.ChangeSummary.Target;
import dev.leasehold.script.replay.RunHistory;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.state.Numbers;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a change and its compensation together when a step is undone in part. It withholds what a
 * cleanup does to reverse an undone change, and reports what it cannot decide, as well as each
 * compensation that the undoing has lost. See journal/bugs/0.4.0/failed-turns.md.
 *
 * <p>It also runs in replay, so what it withholds must follow from the log alone.
 */
final class CompensationFilter {
  private static final Pattern JSON_NUMBER =
      Pattern.compile("(?<=^|[:,\\[])-?(\\d+(?:\\.\\d+)?(?:e[+-]?\\d+)?)(?=$|[,\\]}])");

  static final String CAUGHT_ERROR_PREFIX = "those before the caught ";

  final Compensations compensations;
  private final Step step;

  /** Null unless the step replaces a failed one. */
  private final @Nullable ChangeSummary summary;

  /** Whether the step repeats or continues the cleanups. Other steps are only checked. */
  private final boolean runsCleanups;

  private int filteredEffectCount;

  /** The accounts that a cleanup is expected to change, by key; null until it is needed. */
  private @Nullable Map<@Nullable String, Target> expectedTargets;

  CompensationFilter(Step step, @Nullable ChangeSummary summary) {
    this.step = step;
    this.summary = summary;
    Compensations earlier = step.continuation.compensations;
    compensations = earlier == null ? new Compensations() : earlier.createCopy();
    runsCleanups = summary != null || step.continuesCleanup;
    if (summary != null) {
      compensations.addSummary(summary, step.continuesCleanup);
    }
  }

  /** Returns null unless {@code step} or an earlier one of its handler replaces a failed step. */
  static @Nullable CompensationFilter createIfNeeded(Step step) {
    ChangeSummary summary = StepInput.findSummary(step.input);
    return summary == null && step.continuation.compensations == null
        ? null
        : new CompensationFilter(step, summary);
  }

  private boolean isFiltered(Origin origin) {
    return summary != null ? origin.isCleanup() : runsCleanups && origin == Origin.FILTERED_CLEANUP;
  }

  /** Returns whether a change that the first run did not make could refund a successful call. */
  private boolean isExcessUncertain() {
    return !step.hasAllowance()
        && (compensations.mayHaveLostFlag
            || (summary != null && step.continuation.hasSuccessfulCall));
  }

  private boolean withholdsExcess() {
    return isExcessUncertain()
        && !(step.input instanceof StepInput.Cancel)
        && (summary != null || compensations.isFirstRunComplete);
  }

  /** Returns the part of {@code difference} that takes effect. */
  long filterBalanceChange(String currency, long difference, Origin origin) {
    Account account =
        compensations.getAccount(new Target(Target.LEDGER_ID, currency), difference > 0);
    double amount = (double) Math.abs(difference);
    if (isFiltered(origin)) {
      return difference - (long) account.applySign(filterAmount(account, null, amount, true));
    }
    countOrdinaryAmount(account, null, amount, origin == Origin.RESUMED_CLEANUP ? amount : 0);
    return difference;
  }

  /** {@code location} is null for a balance. */
  private void countOrdinaryAmount(
      Account account, @Nullable Location location, double amount, double resumedAmount) {
    if (summary != null) {
      account.undone -= amount;
      account.undoneInCleanup -= resumedAmount;
    } else {
      account.hasLaterChange = true;
      account.recovery -= runsCleanups ? amount : 0;
    }
    boolean isExcess = (summary != null ? account.undone : account.recovery) < -TOLERANCE;
    boolean isReversal = summary == null && compensations.getUnmatchedAmount(account) > TOLERANCE;
    if (!compensations.hasReportedSavedChange
        && (isReversal || (isExcess && runsCleanups && isExcessUncertain()))) {
      reportAmount(Outcome.SAVED, account, location, amount);
    }
  }

  /** Returns the part of a cleanup's {@code amount} that the caller must withhold. */
  private double filterAmount(
      Account account, @Nullable Location location, double amount, boolean canWithhold) {
    double allowed = compensations.getAllowedAmount(account);
    double reversalEnd =
        step.hasAllowance() || withholdsExcess()
            ? account.expected
            : allowed + compensations.getReversibleAmount(account);
    double start = account.attempted;
    double end = start + amount;
    double reversal = Math.max(0, Math.min(end, reversalEnd) - Math.max(start, allowed));
    double excess = isExcessUncertain() ? Math.max(0, end - Math.max(start, reversalEnd)) : 0;
    double withheld = canWithhold ? reversal + (withholdsExcess() ? excess : 0) : 0;
    account.attempted = end;
    account.saved += amount - withheld;
    account.withheldReversal += reversal;
    if (reversal + excess - withheld > TOLERANCE) {
      reportAmount(Outcome.SAVED, account, location, reversal + excess - withheld);
    }
    if (withheld <= TOLERANCE) {
      return 0;
    }
    boolean isExpected =
        end <= account.expected + TOLERANCE
            && account.target.key() != null
            && !compensations.getOpposite(account).hasLaterChange;
    reportAmount(isExpected ? Outcome.MATCHED : Outcome.WITHHELD, account, location, withheld);
    return withheld;
  }

  private void reportAmount(
      Outcome outcome, Account account, @Nullable Location location, double amount) {
    if (location == null) {
      step.getReport().addTarget(outcome, account.target, account.applySign(amount));
    } else {
      step.getReport().addIncrement(outcome, location, account.applySign(amount));
    }
  }

  /**
   * Follows the step's jobs. Returns whether it has withheld an effect, which may have queued more
   * jobs.
   */
  boolean filterEffects(ChangeTracker tracker) {
    if (!runsCleanups || filteredEffectCount == tracker.effects.size()) {
      return false;
    }
    int firstIndex = filteredEffectCount;
    filteredEffectCount = tracker.effects.size();
    Message[] messages = new Message[filteredEffectCount - firstIndex];
    boolean[] isRepeated = new boolean[messages.length];
    for (int index = 0; index < messages.length; index++) {
      ChangeTracker.Effect effect = tracker.effects.get(firstIndex + index);
      Origin origin =
          summary != null || isFiltered(effect.origin()) ? effect.origin() : Origin.RECOVERY;
      Message message = step.hostAccess.describeEffect(effect.index()).toMessage(origin);
      if (message != null) {
        messages[index] = message;
        isRepeated[index] = compensations.removeMessage(message);
      }
    }
    UnmatchedChanges unmatched = new UnmatchedChanges(tracker);
    boolean hasWithheld = false;
    for (int index = 0; index < messages.length; index++) {
      ChangeTracker.Effect effect = tracker.effects.get(firstIndex + index);
      Outcome outcome =
          messages[index] == null
              ? null
              : unmatched.checkMessage(messages[index], isRepeated[index]);
      if (step.hostAccess.isDiscarded(effect.index())) {
        continue;
      }
      if (outcome == Outcome.WITHHELD) {
        step.withholdEffect(effect.index(), effect.operationIndex());
        hasWithheld = true;
      } else if (outcome != null
          && (isFiltered(effect.origin()) || !compensations.hasReportedSavedChange)) {
        step.getReport().addEffect(outcome, effect.index());
      }
    }
    return hasWithheld;
  }

  /** The undone changes that no cleanup reverses at their own target. */
  private final class UnmatchedChanges {
    private final Set<Double> debits = new HashSet<>();
    private final Set<Double> otherAmounts = listUndoneMessageNumbers();
    private final Map<String, Deque<Message>> expectedByTarget = new HashMap<>();
    private boolean hasDebit;

    /** Whether an undone message has a number, or an undone amount is only known as a net sum. */
    private boolean hasHiddenAmount = !otherAmounts.isEmpty();

    /** {@code tracker} is null if the accounts include the step's writes. */
    UnmatchedChanges(@Nullable ChangeTracker tracker) {
      Map<Account, Double> repeatedAmounts = new HashMap<>();
      if (summary != null && tracker != null) {
        tracker.collectWrites();
        for (ChangeTracker.Entry entry : tracker.listEntries()) {
          for (boolean isIncrease : new boolean[] {true, false}) {
            if (!entry.target.isBalance()) {
              repeatedAmounts.merge(
                  compensations.getAccount(entry.target, !isIncrease),
                  entry.getSums(isIncrease).ordinary,
                  Double::sum);
            }
          }
        }
      }
      for (Account account : compensations.listAccounts()) {
        double amount =
            compensations.getUnmatchedAmount(account) - repeatedAmounts.getOrDefault(account, 0.0);
        hasHiddenAmount |= account.isNet && amount > TOLERANCE;
        if (amount > TOLERANCE) {
          hasDebit |= account.isIncrease;
          if (account.target.key() != null) {
            (account.isIncrease ? debits : otherAmounts).add(amount);
          }
        }
      }
      for (Message message : compensations.listMessages()) {
        if (message.origin().isCleanup()) {
          expectedByTarget.computeIfAbsent(message.target(), _ -> new ArrayDeque<>()).add(message);
        }
      }
    }

    boolean mayIncludePayment() {
      return hasDebit || hasHiddenAmount;
    }

    /** Returns null if {@code message} is saved without a report. */
    @Nullable Outcome checkMessage(Message message, boolean isRepeated) {
      Set<Double> numbers = listNumbers(message);
      boolean namesDebit = !Collections.disjoint(debits, numbers);
      boolean isExcess = !isRepeated && isExcessUncertain();
      if (!message.origin().isCleanup()) {
        return isExcess || (summary == null && namesDebit) ? Outcome.SAVED : null;
      }
      Deque<Message> similar = isRepeated ? null : expectedByTarget.get(message.target());
      boolean hasExpectedTarget =
          similar != null && !similar.isEmpty() && compensations.removeMessage(similar.remove());
      if (namesDebit || (isExcess && !hasExpectedTarget && withholdsExcess())) {
        return Outcome.WITHHELD;
      }
      return isExcess
              || hasDebit
              || (hasHiddenAmount && !numbers.isEmpty())
              || !Collections.disjoint(otherAmounts, numbers)
          ? Outcome.SAVED
          : null;
    }
  }

  /** Returns the absolute values of the numbers in the arguments, except 0. */
  static Set<Double> listNumbers(Message message) {
    return listNumbers(message.arguments());
  }

  static Set<Double> listNumbers(String json) {
    return JSON_NUMBER
        .matcher(json)
        .results()
        .map(match -> Double.valueOf(match.group(1)))
        .filter(number -> number != 0)
        .collect(Collectors.toSet());
  }

  private Set<Double> listUndoneMessageNumbers() {
    return compensations.listMessages().stream()
        .filter(message -> message.origin() == Origin.ORDINARY)
        .flatMap(message -> listNumbers(message).stream())
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Filters the state changes. Requires that tracking has stopped and the views are flushed. */
  void finishStep(ChangeTracker tracker) {
    for (ChangeTracker.Entry entry : tracker.listEntries()) {
      compensations.undoneAssignments.remove(entry.target);
      matchDeadline(entry);
      countOrdinaryWrites(entry, true);
      countOrdinaryWrites(entry, false);
    }
    if (summary != null) {
      completeRerun(tracker, summary);
    }
    for (ChangeTracker.Entry entry : tracker.listEntries()) {
      filterWrites(entry, true);
      filterWrites(entry, false);
      if (entry.otherWriteOrigin != null
          && isFiltered(entry.otherWriteOrigin)
          && entry.target.nodeId() != 0
          && entry.target.key() != null
          && isExcessUncertain()
          && !compensations.cleanupTargets.contains(entry.target)) {
        step.getReport().addAssignment(Outcome.SAVED, requireNonNull(entry.location), null);
      }
    }
    if (runsCleanups) {
      reportTransfers(tracker);
    }
    markCleanupOperations(tracker);
    if (step.isHandlerFinished()) {
      reportLostChanges();
    }
    if (compensations.undoneError != null && step.hasSucceeded()) {
      step.getReport().addFinding(Outcome.UNDONE, CAUGHT_ERROR_PREFIX + compensations.undoneError);
    }
  }

  /** A number that differs from the first run's by exactly the elapsed time is no amount. */
  private void matchDeadline(ChangeTracker.Entry entry) {
    Long firstMillis = compensations.timeMillis;
    if (summary != null || !runsCleanups || firstMillis == null) {
      return;
    }
    double firstValue = step.shiftDeadline(entry.value, firstMillis);
    if (Double.isNaN(firstValue)) {
      return;
    }
    double difference = firstValue - ((Number) requireNonNull(entry.value)).doubleValue();
    List<Account> accounts = List.of(findAccount(entry, true), findAccount(entry, false));
    for (Account account : accounts) {
      double expected = account.expected - account.attempted + account.recovery;
      difference += account.applySign(entry.getSums(account.isIncrease).getTotal() - expected);
    }
    if (Math.abs(difference) <= TOLERANCE || accounts.getFirst().values.contains(firstValue)) {
      entry.discardAmounts();
      compensations.conflicts.remove(entry.target);
      for (Account account : accounts) {
        account.attempted = account.expected;
        account.recovery = 0;
        account.hasReachedValue = true;
      }
    }
  }

  /** Follows all filtering of the step, which has changed {@code restoredLocations}. */
  void completeReport(ChangeTracker tracker, Set<Location> restoredLocations) {
    for (ChangeTracker.Entry entry : tracker.listEntries()) {
      Conflict conflict = compensations.conflicts.get(entry.target);
      if (conflict != null
          && summary != null
          && entry.ordinaryWriteCount >= conflict.ordinaryWriteCount()) {
        compensations.conflicts.remove(entry.target);
      } else if (conflict != null
          && entry.location != null
          && restoredLocations.contains(entry.location)) {
        compensations.mayHaveUndonePayment = true;
      } else if (conflict != null && runsCleanups && entry.location != null) {
        checkConflict(tracker, entry, conflict);
      }
    }
    if (!compensations.isBalanced) {
      step.getReport().includeMatchedChanges();
    }
    compensations.hasReportedSavedChange |= step.getReport().hasFinding(Outcome.SAVED);
    compensations.hasReportedWithheldChange |= step.getReport().hasFinding(Outcome.WITHHELD);
  }

  private void checkConflict(ChangeTracker tracker, ChangeTracker.Entry entry, Conflict conflict) {
    Location location = requireNonNull(entry.location);
    Integer expectedHash = summary != null ? conflict.stepValueHash() : conflict.valueHash();
    boolean isExpected = expectedHash != null && expectedHash.equals(tracker.hashValue(entry));
    if (isExpected && summary == null) {
      return;
    }
    compensations.conflicts.remove(entry.target);
    if (isExpected) {
      return;
    }
    if (summary != null
        && expectedHash != null
        && expectedHash.equals(tracker.hashTextBeforeCleanup(entry))) {
      // The undoing has already produced the result that the cleanup had in the first run.
      step.getReport().addAssignment(Outcome.MATCHED, location, entry.valueBeforeCleanup);
      step.restoreValue(location, entry.valueBeforeCleanup);
      compensations.mayHaveUndonePayment = true;
    } else {
      // The cleanup's result depends on the undone write, which it may have meant to reverse.
      step.getReport().addAssignment(Outcome.SAVED, location, null);
      compensations.isBalanced = false;
    }
  }

  /** Reports each saved amount that may compensate for an undone change of another target. */
  private void reportTransfers(ChangeTracker tracker) {
    UnmatchedChanges unmatched = new UnmatchedChanges(null);
    for (ChangeTracker.Entry entry : tracker.listEntries()) {
      for (boolean isIncrease : new boolean[] {true, false}) {
        double amount = getFilteredAmount(entry.getSums(isIncrease));
        if (amount > 0 && entry.target.key() != null) {
          Account account = findAccount(entry, isIncrease);
          double saved = Math.min(amount, account.saved);
          if (saved > TOLERANCE
              && !step.continuation.savedAmounts.isReversal(
                  account.target, account.applySign(saved))
              && (isIncrease
                  ? unmatched.mayIncludePayment()
                  : unmatched.otherAmounts.contains(saved))) {
            reportAmount(Outcome.SAVED, account, entry.location, saved);
          }
        }
      }
    }
  }

  private double getFilteredAmount(ChangeTracker.Sums sums) {
    if (summary != null) {
      return sums.cleanup;
    }
    return runsCleanups ? sums.filtered : 0;
  }

  private void countOrdinaryWrites(ChangeTracker.Entry entry, boolean isIncrease) {
    ChangeTracker.Sums sums = entry.getSums(isIncrease);
    double amount = sums.ordinary + (sums.cleanup - getFilteredAmount(sums));
    if (amount > 0 && entry.location != null) {
      countOrdinaryAmount(findAccount(entry, isIncrease), entry.location, amount, sums.resumed);
    }
  }

  /** A container has another ID in a later step if it was new, or if a copy has replaced it. */
  private Account findAccount(ChangeTracker.Entry entry, boolean isIncrease) {
    Target target = entry.target;
    if (summary == null && !compensations.hasAccount(target)) {
      if (expectedTargets == null) {
        expectedTargets = new HashMap<>();
        for (Account account : compensations.listAccounts()) {
          if (!account.target.isBalance()
              && (account.expected > account.attempted || account.undone > TOLERANCE)) {
            expectedTargets.putIfAbsent(account.target.key(), account.target);
          }
        }
      }
      Target earlier = expectedTargets.get(target.key());
      if (earlier != null && step.getReport().findNode(earlier.nodeId()) == null) {
        target = earlier;
      }
    }
    return compensations.getAccount(target, isIncrease);
  }

  private void completeRerun(ChangeTracker tracker, ChangeSummary first) {
    compensations.isBalanced &=
        first.otherChangeCount() <= tracker.countOtherChanges()
            && compensations.listAccounts().stream()
                .allMatch(account -> compensations.getUnmatchedAmount(account) <= TOLERANCE);
    compensations.mayHaveUndonePayment |=
        first.isTruncated() || !listUndoneMessageNumbers().isEmpty();
    for (Account account : compensations.listAccounts()) {
      if (account.undone > TOLERANCE && account.isIncrease && !account.isNet) {
        compensations.undoneIncreases.add(account.undone);
        if (!account.target.isBalance()) {
          compensations.undoneStateIncreases.add(account.undone);
        }
      } else if (account.undone > TOLERANCE) {
        compensations.mayHaveUndonePayment = true;
      }
    }
    if (step.continuation.compensations == null) {
      compensations.startSequence = step.startSequence;
    }
    compensations.endSequence = step.release.realm.cleanups.getSequence();
    if (step.input instanceof StepInput.Rerun rerun) {
      compensations.timeMillis = rerun.history().findTimeMillis();
    }
    if (step.input instanceof StepInput.Rerun rerun && step.continuation.hasSuccessfulCall) {
      // After unwinding, CleanupFilter checks the local variables.
      compensations.mayHaveLostFlag |=
          !rerun.skippedTries().isEmpty() || first.ordinaryWriteCount() > 0;
    }
    if (step.input instanceof StepInput.Rerun rerun
        && (rerun.history().verdict() == RunHistory.Verdict.UNHANDLED
            || (step.continuation.hasSuccessfulCall
                && rerun.failure().code() != ErrorCode.REFUSED
                && !rerun.isForDiscardedError()))) {
      compensations.undoneError = rerun.failure().message();
    }
    if (first.isTruncated() && tracker.hasRunCleanup()) {
      step.getReport()
          .addFinding(Outcome.SAVED, "those of the cleanups, in a turn too large to compare");
    }
  }

  private void filterWrites(ChangeTracker.Entry entry, boolean isIncrease) {
    double amount = getFilteredAmount(entry.getSums(isIncrease));
    Location location = entry.location;
    if (!runsCleanups || (amount == 0 && entry.cleanupValues.isEmpty())) {
      return;
    }
    Account account = findAccount(entry, isIncrease);
    if (location == null) {
      return;
    } else if (account.values.contains(entry.cleanupValues.getLast())) {
      // An assignment, unless both runs began with the same value.
      if (Math.abs(account.undone - compensations.getOpposite(account).undone) <= TOLERANCE) {
        filterAmount(account, location, amount, false);
      } else {
        account.attempted += amount;
        account.saved += amount;
        account.hasReachedValue = entry.cleanupValues.getLast().equals(account.values.getLast());
      }
    } else if (location.key() != null) {
      double withheld =
          filterAmount(account, location, amount, holdsTrackedNumber(entry, location));
      if (withheld > 0 && entry.value instanceof Number number) {
        step.restoreValue(
            location, Numbers.boxNumber(number.doubleValue() - account.applySign(withheld)));
      }
    } else {
      // An array can only be restored as a whole.
      boolean canRestore =
          entry.ordinaryWriteCount == 0
              && entry.getSums(isIncrease).cleanup == amount
              && entry.getSums(!isIncrease).cleanup == 0
              && account.attempted >= compensations.getAllowedAmount(account)
              && step.canRestoreArray(location.node());
      if (filterAmount(account, location, amount, canRestore) > 0) {
        step.restoreValue(location, null);
      }
    }
  }

  /** An element can have moved since its write. */
  private static boolean holdsTrackedNumber(ChangeTracker.Entry entry, Location location) {
    return entry.value instanceof Number tracked
        && location.readValue() instanceof Number current
        && tracked.doubleValue() == current.doubleValue();
  }

  private void markCleanupOperations(ChangeTracker tracker) {
    if (summary != null) {
      int count = step.markCleanupOperations(tracker).size();
      compensations.isFirstRunComplete = count == step.continuation.outstandingCount;
    } else if (runsCleanups) {
      step.listNewOperations().forEach(operation -> operation.continuesCleanup = true);
    }
  }

  /** Reports what cleanups did in a first run only, unless it concerned an undone change. */
  void reportLostChanges() {
    UnmatchedChanges unmatched = new UnmatchedChanges(null);
    for (Account account : compensations.listAccounts()) {
      double amount = getLostAmount(account) - getLostAmount(compensations.getOpposite(account));
      if (amount > TOLERANCE && account.target.nodeId() != 0) {
        reportAmount(Outcome.UNDONE, account, null, amount);
      }
    }
    compensations.undoneAssignments.forEach(step.getReport()::addUndoneAssignment);
    for (Message message : compensations.listMessages()) {
      if ((message.origin().isCleanup() || message.origin() == Origin.RESUMED_CLEANUP)
          && (step.undone || !message.arguments().equals("{}"))
          && Collections.disjoint(unmatched.debits, listNumbers(message))) {
        step.getReport().addFinding(Outcome.UNDONE, message.target() + " " + message.arguments());
      }
    }
  }

  private double getLostAmount(Account account) {
    return compensations.getDueAmount(account) + Math.max(0, account.undoneInCleanup);
  }
}
