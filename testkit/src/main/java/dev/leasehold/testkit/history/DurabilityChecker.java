package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.testkit.history.ExpectedEffects.Effect;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** P2: whatever was acknowledged survives, and each call ID, send and timer takes effect once. */
final class DurabilityChecker {
  private DurabilityChecker() {}

  static void check(History history, Consumer<String> violations) {
    for (Call call : history.getCalls()) {
      checkReplies(history, call, violations);
    }
    for (Observation observation : history.getObservations()) {
      int finalLength = history.getLog(observation.object()).getEntries().size();
      if (observation.length() > finalLength) {
        violations.accept(
            "%s saw %d entries of %s, but only %d survived"
                .formatted(
                    observation.source(), observation.length(), observation.object(), finalLength));
      }
    }
    Set<Effect> expectedEffects = ExpectedEffects.computeEffects(history);
    for (String object : history.getDocuments().keySet()) {
      Set<String> seenTokens = new HashSet<>();
      for (EffectLog.Entry entry : history.getLog(object).getEntries()) {
        if (!seenTokens.add(entry.token())) {
          violations.accept(
              "%s took effect on %s again at index %d"
                  .formatted(entry.token(), object, entry.index()));
        } else if (!expectedEffects.contains(new Effect(object, entry.token()))) {
          violations.accept(
              "%s took effect on %s without a saved turn that caused it"
                  .formatted(entry.token(), object));
        }
      }
    }
    for (Effect effect : expectedEffects) {
      if (ExpectedEffects.isOneWay(effect)
          && history.getLog(effect.object()).findEntry(effect.token()) == null) {
        violations.accept(
            "%s never took effect on %s, although the turn that caused it was saved"
                .formatted(effect.token(), effect.object()));
      }
    }
  }

  private static void checkReplies(History history, Call call, Consumer<String> violations) {
    Operation operation = call.operation();
    List<Completion> successes = call.listSuccesses();
    for (Completion success : successes) {
      JsonNode first = success.body().path(0);
      if (!first.path("object").asText().equals(operation.object())
          || !first.path("token").asText().equals(operation.isQuery() ? "" : operation.token())) {
        violations.accept(
            "%s got the reply of another call: %s".formatted(operation, success.body()));
      }
    }
    if (operation.isQuery() || successes.isEmpty()) {
      return;
    }
    if (history.findFirstEntry(operation) == null) {
      violations.accept(
          "%s was acknowledged but is not in the final log of %s"
              .formatted(operation.token(), operation.object()));
    }
    Completion original = successes.getFirst();
    for (Completion retry : successes) {
      if (!retry.body().equals(original.body()) || retry.version() != original.version()) {
        violations.accept(
            "call ID %s got two replies: %s and %s".formatted(operation.callId(), original, retry));
      }
    }
  }
}
