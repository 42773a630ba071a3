package dev.leasehold.testkit.history;

import dev.leasehold.testkit.history.HistoryEvent.Completion;
import dev.leasehold.testkit.history.HistoryEvent.Fault;
import dev.leasehold.testkit.history.HistoryEvent.Invocation;
import java.util.List;
import java.util.function.Consumer;

/**
 * P5: a worker without a confirmed lease answers {@code unavailable}, which means "not executed".
 */
final class LeaseChecker {
  /** The default lease of 1 s, and as much again for a delayed thread to notice its end. */
  private static final long LEASE_EXPIRY_MICROS = 2_000_000;

  /** The worker may first wait for an election, so an earlier client timeout proves nothing. */
  private static final long MAX_ANSWER_DELAY_MICROS = 5_000_000;

  private LeaseChecker() {}

  static void check(History history, Consumer<String> violations) {
    List<Fault> faults = history.listEvents(Fault.class);
    List<Fault> isolations =
        faults.stream().filter(fault -> fault.kind().equals(Fault.ISOLATE_WORKER)).toList();
    for (Call call : history.getCalls()) {
      Operation operation = call.operation();
      if (call.findEarliestExecutionMicros().isEmpty()
          && history.findFirstEntry(operation) != null) {
        violations.accept(
            "%s took effect on %s, although every attempt was reported as not executed"
                .formatted(operation.token(), operation.object()));
      }
      for (Call.Attempt attempt : call.attempts()) {
        Completion completion = attempt.completion();
        if (completion != null && !isExplainedByOutage(faults, attempt.invocation(), completion)) {
          isolations.stream()
              .filter(
                  isolation ->
                      completion.code().equals(Completion.NO_RESPONSE)
                          || !joinsEarlierAttempt(call, attempt.invocation(), isolation))
              .forEach(
                  isolation ->
                      checkAttempt(isolation, attempt.invocation(), completion, violations));
        }
      }
    }
  }

  /**
   * Returns whether the worker still had an unanswered attempt of {@code call} from before {@code
   * isolation}. The store's reply to that one may already be in its socket, and answers both. A
   * resent query must run again.
   */
  private static boolean joinsEarlierAttempt(Call call, Invocation invocation, Fault isolation) {
    return !call.operation().isQuery()
        && invocation.timeMicros() <= isolation.startMicros() + LEASE_EXPIRY_MICROS
        && call.attempts().stream()
            .anyMatch(
                earlier -> {
                  Completion completion = earlier.completion();
                  return earlier.invocation().gateway().equals(invocation.gateway())
                      && earlier.invocation().timeMicros() < isolation.startMicros()
                      && (completion == null
                          || completion.code().equals(Completion.NO_RESPONSE)
                          || completion.timeMicros() >= invocation.timeMicros());
                });
  }

  /** Returns whether an attempt got no response from a worker that was dead or paused meanwhile. */
  private static boolean isExplainedByOutage(
      List<Fault> faults, Invocation invocation, Completion completion) {
    return completion.code().equals(Completion.NO_RESPONSE)
        && faults.stream()
            .filter(
                fault ->
                    fault.target().equals(invocation.gateway())
                        && fault.endMicros() >= invocation.timeMicros())
            .anyMatch(
                fault ->
                    switch (fault.kind()) {
                      case "pause", "kill-worker", "kill-all" ->
                          fault.startMicros() <= completion.timeMicros();
                      // A drained worker answers until it is killed at the end of the interval.
                      case "drain-worker" -> fault.endMicros() <= completion.timeMicros();
                      default -> false;
                    });
  }

  private static void checkAttempt(
      Fault isolation, Invocation invocation, Completion completion, Consumer<String> violations) {
    if (!invocation.gateway().equals(isolation.target())
        || invocation.timeMicros() < isolation.startMicros()
        || completion.timeMicros() > isolation.endMicros()) {
      return;
    }
    if (completion.code().equals(Completion.NO_RESPONSE)
        && completion.timeMicros() - invocation.timeMicros() < MAX_ANSWER_DELAY_MICROS) {
      return;
    }
    boolean leaseExpired = invocation.timeMicros() > isolation.startMicros() + LEASE_EXPIRY_MICROS;
    boolean notExecuted = completion.isRetryable() && completion.outcome() == Outcome.FAILED;
    if (leaseExpired ? !notExecuted : !completion.isRetryable()) {
      violations.accept(
          "%s, cut off from the store since %d, answered an attempt sent at %d with %s"
              .formatted(
                  isolation.target(),
                  isolation.startMicros(),
                  invocation.timeMicros(),
                  completion));
    }
  }
}
