package dev.leasehold.script.engine;

import static dev.leasehold.script.engine.Compensations.TOLERANCE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.engine.CleanupReport.Outcome;
import dev.leasehold.script.engine.Compensations.Account;
import dev.leasehold.script.replay.ChangeSummary.Message;
import dev.leasehold.script.replay.ChangeSummary.Origin;
import dev.leasehold.script.replay.StepInput;
import java.util.Set;

/**
 * Reports undone changes outside cleanups whose counterpart stays saved: a payment of an earlier
 * step, or what a call has taken. See journal/bugs/0.4.0/failed-turns.md.
 */
final class UndoneCredits {
  private UndoneCredits() {}

  static boolean mayHaveFindings(Step step) {
    return step.continuation.savedAmounts.hasPayment() || !findLostResponse(step).isEmpty();
  }

  /** Returns the response that {@code step} has lost to an error other than a refusal, or "". */
  private static String findLostResponse(Step step) {
    Failure failure = step.input instanceof StepInput.Rerun rerun ? rerun.failure() : step.failure;
    StepInput response =
        step.input instanceof StepInput.Cancel cancel
            ? cancel.response()
            : StepInput.findResponse(step.input);
    return failure != null
            && failure.code() != ErrorCode.REFUSED
            && response instanceof StepInput.Resolve resolve
        ? new String(resolve.result(), UTF_8)
        : "";
  }

  /** Requires that {@code step} is undone, or replaces an undone step. */
  static void reportResponseCredits(Step step, Compensations compensations) {
    Set<Double> numbers = CompensationFilter.listNumbers(findLostResponse(step));
    for (Account account : compensations.listAccounts()) {
      double amount = getUndoneIncrease(compensations, account);
      if (account.target.key() != null
          && numbers.contains(amount)
          && !step.continuation.savedAmounts.isReversal(account.target, amount)) {
        step.getReport().addTarget(Outcome.UNDONE, account.target, amount);
      }
    }
  }

  /** Requires that the {@link SavedAmounts} include what the cleanups have refunded. */
  static void reportRefunds(Step step, Compensations compensations) {
    SavedAmounts saved = step.continuation.savedAmounts;
    if (!saved.hasPayment()) {
      return;
    }
    for (Account account : compensations.listAccounts()) {
      double amount = getUndoneIncrease(compensations, account);
      // An added element is usually not the one that the handler has removed.
      if (account.target.key() != null
          && amount > TOLERANCE
          && saved.isReversal(account.target, amount)) {
        step.getReport().addTarget(Outcome.UNDONE, account.target, amount);
      }
    }
    for (Message message : compensations.listMessages()) {
      // The branch that awaits an undone operation never continues, so it cannot refund.
      if (message.origin() == Origin.ORDINARY
          && step.failure != null
          && (EffectDescription.expectsResponse(message) || saved.namesPayment(message))) {
        step.getReport().addFinding(Outcome.UNDONE, message.target() + " " + message.arguments());
      }
    }
  }

  private static double getUndoneIncrease(Compensations compensations, Account account) {
    return !account.isIncrease
        ? 0
        : compensations.getUnmatchedAmount(compensations.getOpposite(account))
            - Math.max(0, account.undoneInCleanup)
            - compensations.getUnmatchedAmount(account);
  }
}
