package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Payments of points, which are plain state, apply wholly, and no reader sees a part of one. {@link
 * LinearizabilityChecker} covers their order in real time.
 */
final class TransactionChecker {
  /** The refusals that the script of {@code payPoints} gives. A conflict is never one. */
  private static final List<String> EXPECTED_REFUSALS = List.of("overdrawn", "planned");

  /** Ends the token of the message that each change of points sends to its own object. */
  static final String NOTICE_SUFFIX = "/notice";

  private TransactionChecker() {}

  static void check(History history, Consumer<String> violations) {
    Map<String, Long> expectedPoints = new HashMap<>();
    for (Call call : history.getCalls()) {
      Operation operation = call.operation();
      boolean isPayment = operation.method().equals("payPoints");
      if (!isPayment && !operation.method().equals("sumPoints")) {
        continue;
      }
      EffectLog.Entry end =
          history.getLog(operation.object()).findEntry(operation.token() + "/end");
      String refusal = end == null ? "" : end.detail().path("refusal").asText();
      if (!refusal.isEmpty()) {
        if (!isPayment || !EXPECTED_REFUSALS.contains(refusal)) {
          violations.accept("%s was refused with %s".formatted(operation.token(), refusal));
        }
      } else if (!isPayment) {
        call.listSuccesses().forEach(reply -> checkReadings(operation, reply, violations));
      } else if (end != null) {
        long amount = operation.arguments().path("amount").asLong();
        expectedPoints.merge(operation.getText("from"), -amount, Long::sum);
        expectedPoints.merge(operation.getText("to"), amount, Long::sum);
      }
    }
    history
        .getDocuments()
        .forEach(
            (object, document) -> {
              checkNoticeOrder(object, history.getLog(object), violations);
              long points = document.path("state").path("points").asLong();
              long expected = expectedPoints.getOrDefault(object, 0L);
              if (points != expected) {
                violations.accept(
                    "%s has %d points; its committed payments add up to %d"
                        .formatted(object, points, expected));
              }
            });
  }

  private static void checkNoticeOrder(String object, EffectLog log, Consumer<String> violations) {
    List<String> tokens = log.getEntries().stream().map(EffectLog.Entry::token).toList();
    List<String> expected =
        tokens.stream()
            .filter(token -> token.endsWith("/debit") || token.endsWith("/credit"))
            .map(token -> token + NOTICE_SUFFIX)
            .toList();
    List<String> notices = tokens.stream().filter(token -> token.endsWith(NOTICE_SUFFIX)).toList();
    if (!notices.equals(expected)) {
      violations.accept("%s received %s; its calls sent %s".formatted(object, notices, expected));
    }
  }

  private static void checkReadings(
      Operation operation, Completion reply, Consumer<String> violations) {
    List<JsonNode> readings =
        reply.body().valueStream().filter(node -> node.has("points")).toList();
    long sum = readings.stream().mapToLong(node -> node.path("points").asLong()).sum();
    if (sum != 0 || readings.size() != operation.getTextList("targets").size() + 1) {
      violations.accept(
          "%s read the sum %d, not 0: %s".formatted(operation.token(), sum, readings));
    }
  }
}
