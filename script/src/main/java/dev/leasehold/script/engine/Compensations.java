package dev.leasehold.script.engine;

import dev.leasehold.script.replay.ChangeSummary;
import dev.leasehold.script.replay.ChangeSummary.Amount;
import dev.leasehold.script.replay.ChangeSummary.Conflict;
import dev.leasehold.script.replay.ChangeSummary.Message;
import dev.leasehold.script.replay.ChangeSummary.Origin;
import dev.leasehold.script.replay.ChangeSummary.Target;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a handler's failed steps have undone, and what their cleanups are still expected to do. A
 * {@link CompensationFilter} changes a copy, which replaces the original when its step commits.
 */
final class Compensations {
  /** Sums of fractions depend on the number that they were added to. */
  static final double TOLERANCE = 1e-6;

  /** The increases, or the decreases, of one target. */
  static final class Account {
    final Target target;
    final boolean isIncrease;

    /** What code outside cleanups did in a first run, and not in the rerun. */
    double undone;

    /** The part of {@link #undone} from {@link Origin#RESUMED_CLEANUP}. */
    double undoneInCleanup;

    /** What the cleanups did in the first run. */
    double expected;

    /** See {@link Amount#reversed}. */
    double reversed;

    /** What remains of {@link Amount#recovery}. */
    double recovery;

    /** What the cleanups have done since the first run, and the part of it that was saved. */
    double attempted;

    double saved;

    /** The part of {@link #attempted} that reversed an undone change. */
    double withheldReversal;

    List<Double> values = List.of();

    /** See {@link Amount#isNet}. */
    boolean isNet;

    /** Whether a cleanup has written one of {@link #values} again. */
    boolean hasReachedValue;

    /** Whether code outside the cleanups has made such a change in a later step. */
    boolean hasLaterChange;

    private Account(Target target, boolean isIncrease) {
      this.target = target;
      this.isIncrease = isIncrease;
    }

    private Account createCopy() {
      Account copy = new Account(target, isIncrease);
      copy.undone = undone;
      copy.undoneInCleanup = undoneInCleanup;
      copy.expected = expected;
      copy.reversed = reversed;
      copy.recovery = recovery;
      copy.attempted = attempted;
      copy.saved = saved;
      copy.withheldReversal = withheldReversal;
      copy.values = values;
      copy.isNet = isNet;
      copy.hasReachedValue = hasReachedValue;
      copy.hasLaterChange = hasLaterChange;
      return copy;
    }

    double applySign(double amount) {
      return isIncrease ? amount : -amount;
    }
  }

  private record Key(Target target, boolean isIncrease) {}

  private final Map<Key, Account> accounts = new LinkedHashMap<>();

  /** How often each message of the first runs has not been repeated yet. */
  private final Map<Message, Integer> messageCounts = new LinkedHashMap<>();

  final Set<Target> cleanupTargets = new HashSet<>();

  /** The {@link ChangeSummary#resumedTargets} that no saved step has written since. */
  final Set<Target> undoneAssignments = new LinkedHashSet<>();

  final Map<Target, Conflict> conflicts = new HashMap<>();

  /** Identify the cleanups of the failed steps; see {@code Cleanup.followsStep}. */
  long startSequence;

  long endSequence;

  /** The time that the latest first run has read, or null. */
  @Nullable Long timeMillis;

  /** Whether the cleanups reverse all that was undone, so that the result is that of Node.js. */
  boolean isBalanced = true;

  /** Whether the undone code may have recorded a successful call, where a cleanup can read it. */
  boolean mayHaveLostFlag;

  /** Whether the handler waits for nothing that the first run has not continued. */
  boolean isFirstRunComplete;

  /** Whether another failure may have undone a reversal whose withholding needed a report. */
  boolean mayLoseReversal;

  /** Limits the dead letters for code outside cleanups, which may run for many turns. */
  boolean hasReportedSavedChange;

  boolean hasReportedWithheldChange;

  /**
   * Whether undone code decreased or sent an amount, or wrote a value that a withheld write depends
   * on.
   */
  boolean mayHaveUndonePayment;

  /** The sums by which undone code increased its targets. */
  final Set<Double> undoneIncreases = new HashSet<>();

  /** Those of {@link #undoneIncreases} that are in the state, where a number can be a debt. */
  final Set<Double> undoneStateIncreases = new HashSet<>();

  /** The message of an undone error that was not a refusal, or null. */
  @Nullable String undoneError;

  Compensations createCopy() {
    Compensations copy = new Compensations();
    accounts.forEach((key, account) -> copy.accounts.put(key, account.createCopy()));
    copy.messageCounts.putAll(messageCounts);
    copy.cleanupTargets.addAll(cleanupTargets);
    copy.undoneAssignments.addAll(undoneAssignments);
    copy.conflicts.putAll(conflicts);
    copy.mayLoseReversal = mayLoseReversal;
    copy.startSequence = startSequence;
    copy.endSequence = endSequence;
    copy.timeMillis = timeMillis;
    copy.isBalanced = isBalanced;
    copy.mayHaveLostFlag = mayHaveLostFlag;
    copy.isFirstRunComplete = isFirstRunComplete;
    copy.hasReportedSavedChange = hasReportedSavedChange;
    copy.hasReportedWithheldChange = hasReportedWithheldChange;
    copy.mayHaveUndonePayment = mayHaveUndonePayment;
    copy.undoneIncreases.addAll(undoneIncreases);
    copy.undoneStateIncreases.addAll(undoneStateIncreases);
    copy.undoneError = undoneError;
    return copy;
  }

  /**
   * Adds a failed step, as if all of it were undone.
   *
   * @param coversEarlierCleanups whether that step has continued the cleanups of the earlier ones,
   *     so that {@code summary} includes what they still had to do
   */
  void addSummary(ChangeSummary summary, boolean coversEarlierCleanups) {
    Map<Account, Double> dueAmounts = new HashMap<>();
    listAccounts().forEach(account -> dueAmounts.put(account, getDueAmount(account)));
    mayLoseReversal |= coversEarlierCleanups && !isBalanced;
    for (Account account : listAccounts()) {
      getOpposite(account).undone -= account.withheldReversal;
      account.expected =
          coversEarlierCleanups ? 0 : Math.max(0, account.expected - account.attempted);
      account.attempted = 0;
      account.saved = 0;
      account.withheldReversal = 0;
      account.hasReachedValue = false;
    }
    for (Account account : listAccounts()) {
      account.reversed = getReversibleAmount(account);
      isBalanced &= account.reversed <= TOLERANCE;
    }
    if (coversEarlierCleanups) {
      messageCounts
          .keySet()
          .removeIf(message -> message.origin().isCleanup() || message.origin() == Origin.RECOVERY);
    }
    for (Amount amount : summary.amounts()) {
      Account account = getAccount(amount.target(), amount.isIncrease());
      account.undone += amount.ordinary();
      account.undoneInCleanup += amount.resumed();
      account.expected += amount.cleanup();
      account.reversed += amount.reversed();
      account.recovery += amount.recovery();
      account.values = amount.values();
      account.isNet |= amount.isNet();
    }
    for (Account account : listAccounts()) {
      double due = dueAmounts.getOrDefault(account, 0.0);
      account.undoneInCleanup += Math.max(0, due - account.expected);
      account.reversed = Math.clamp(account.expected - due, 0, account.reversed);
    }
    summary.messages().forEach(message -> messageCounts.merge(message, 1, Integer::sum));
    cleanupTargets.addAll(summary.cleanupTargets());
    undoneAssignments.addAll(summary.resumedTargets());
    summary.conflicts().forEach(conflict -> conflicts.put(conflict.target(), conflict));
    hasReportedSavedChange = false;
  }

  /**
   * Returns whether changes by the signed {@code amounts}, of any targets, or messages with {@code
   * messageNumbers} may compensate for an undone change.
   */
  boolean mayReverseUndoneChange(Collection<Double> amounts, Set<Double> messageNumbers) {
    return mayHaveUndonePayment
        || (!undoneIncreases.isEmpty()
            && amounts.stream()
                .anyMatch(amount -> amount < 0 || undoneStateIncreases.contains(amount)))
        || messageNumbers.stream().anyMatch(undoneIncreases::contains);
  }

  Collection<Account> listAccounts() {
    return accounts.values();
  }

  boolean hasAccount(Target target) {
    return accounts.containsKey(new Key(target, true));
  }

  Account getAccount(Target target, boolean isIncrease) {
    accounts.computeIfAbsent(new Key(target, !isIncrease), _ -> new Account(target, !isIncrease));
    return accounts.computeIfAbsent(
        new Key(target, isIncrease), _ -> new Account(target, isIncrease));
  }

  Account getOpposite(Account account) {
    return getAccount(account.target, !account.isIncrease);
  }

  /** Returns the undone amount that a change of {@code account} could reverse. */
  double getReversibleAmount(Account account) {
    return Math.max(0, getOpposite(account).undone);
  }

  /** Returns the part of {@link #getReversibleAmount} that the first run's cleanups reversed. */
  private double getExpectedReversal(Account account) {
    return Math.min(getReversibleAmount(account), Math.min(account.reversed, account.expected));
  }

  /** Returns the part of {@link #getReversibleAmount} that no cleanup is known to reverse. */
  double getUnmatchedAmount(Account account) {
    return getReversibleAmount(account)
        - Math.max(getExpectedReversal(account), account.withheldReversal);
  }

  /** Returns the part of {@link Account#expected} that does not concern an undone change. */
  double getAllowedAmount(Account account) {
    return account.expected - getExpectedReversal(account);
  }

  /** Returns the part of {@link #getAllowedAmount} that is not saved yet. */
  double getDueAmount(Account account) {
    double omitted = mayLoseReversal ? Math.max(0, account.expected - account.attempted) : 0;
    return account.hasReachedValue
        ? 0
        : Math.max(omitted, getAllowedAmount(account) - account.saved);
  }

  /** Returns false if the first runs have no such message left. */
  boolean removeMessage(Message message) {
    boolean isPresent = messageCounts.containsKey(message);
    messageCounts.computeIfPresent(message, (_, count) -> count == 1 ? null : count - 1);
    return isPresent;
  }

  List<Message> listMessages() {
    return new ArrayList<>(messageCounts.keySet());
  }
}
