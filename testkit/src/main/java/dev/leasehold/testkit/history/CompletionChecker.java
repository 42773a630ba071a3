package dev.leasehold.testkit.history;

import dev.leasehold.testkit.history.ExpectedEffects.Effect;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * P6: a handler whose first turn is saved runs to its end, and a trade applies wholly or not at
 * all.
 */
final class CompletionChecker {
  /** The documented 10 minutes, less a margin for the delay before an ID's first attempt. */
  private static final long MIN_CALL_ID_LIFETIME_MICROS = 9 * 60_000_000L;

  private CompletionChecker() {}

  static void check(History history, Consumer<String> violations) {
    for (Call call : history.getCalls()) {
      Operation operation = call.operation();
      for (Completion completion : call.listCompletions()) {
        if (!isPermitted(call, completion)) {
          violations.accept(
              "%s %s on %s ended with %s"
                  .formatted(
                      operation.method(), operation.token(), operation.object(), completion));
        }
      }
      if ((Trade.find(history, operation) != null || Craft.find(history, operation) != null)
          && !history.hasEndedUnrefused(operation)) {
        violations.accept(
            "trade %s was committed, but its handler saw a refusal or did not end"
                .formatted(operation.token()));
      }
    }
    for (Effect effect : ExpectedEffects.computeEffects(history)) {
      if (!ExpectedEffects.isOneWay(effect)
          && history.getLog(effect.object()).findEntry(effect.token()) == null) {
        violations.accept(
            "a handler did not run to its end: %s is missing on %s"
                .formatted(effect.token(), effect.object()));
      }
    }
    checkBalances(history, violations);
  }

  /** No handler of the test world fails, except the one that always refuses. */
  private static boolean isPermitted(Call call, Completion completion) {
    if (completion.isRetryable()) {
      return true;
    }
    if (completion.code().equals("call_id_expired")) {
      long firstAttemptMicros = call.attempts().getFirst().invocation().timeMicros();
      return completion.timeMicros() - firstAttemptMicros >= MIN_CALL_ID_LIFETIME_MICROS;
    }
    return call.operation().method().equals("appendThenRefuse")
        ? completion.code().equals("refused")
        : completion.outcome() == Outcome.OK;
  }

  private static void checkBalances(History history, Consumer<String> violations) {
    Map<String, Long> expectedBalances = new HashMap<>();
    for (Call call : history.getCalls()) {
      Operation operation = call.operation();
      if (operation.method().equals("provision") && history.findFirstEntry(operation) != null) {
        expectedBalances.merge(
            operation.object(), operation.arguments().path("gold").asLong(), Long::sum);
      }
    }
    for (Trade trade : Trade.listAll(history)) {
      expectedBalances.merge(trade.payer(), -trade.price(), Long::sum);
      expectedBalances.merge(trade.payee(), trade.price(), Long::sum);
    }
    history
        .getDocuments()
        .forEach(
            (object, document) -> {
              long balance = document.path("balances").path("gold").asLong();
              long reservedBalance = document.path("reservedBalances").path("gold").asLong();
              long expectedBalance = expectedBalances.getOrDefault(object, 0L);
              if (balance != expectedBalance || balance < 0 || reservedBalance != 0) {
                violations.accept(
                    "%s has %d gold and %d reserved; its mints and committed trades add up to %d"
                        .formatted(object, balance, reservedBalance, expectedBalance));
              }
            });
  }
}
