package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The terms of an exchange whose deciding turn was saved.
 *
 * @param moveCount the item's move count that the exchange reported; empty if it never settled
 */
record Trade(
    String token,
    String initiator,
    String item,
    String from,
    String to,
    String payer,
    String payee,
    long price,
    OptionalLong moveCount) {
  /** Returns the trade that {@code operation} decided, or null if it decided none. */
  static @Nullable Trade find(History history, Operation operation) {
    String initiator = getInitiator(operation);
    EffectLog log = history.getLog(initiator);
    EffectLog.Entry commit = log.findEntry(operation.token() + "/commit");
    if (commit == null) {
      return null;
    }
    EffectLog.Entry settled = log.findEntry(operation.token() + "/settled");
    JsonNode terms = commit.detail();
    return new Trade(
        operation.token(),
        initiator,
        terms.path("item").asText(),
        terms.path("from").asText(),
        terms.path("to").asText(),
        terms.path("payer").asText(),
        terms.path("payee").asText(),
        terms.path("price").asLong(),
        settled == null
            ? OptionalLong.empty()
            : OptionalLong.of(settled.detail().path("moveCount").asLong()));
  }

  static List<Trade> listAll(History history) {
    return history.getCalls().stream()
        .map(call -> find(history, call.operation()))
        .filter(Objects::nonNull)
        .toList();
  }

  static String getInitiator(Operation operation) {
    return operation.method().equals("purchase") ? operation.getText("seller") : operation.object();
  }
}
