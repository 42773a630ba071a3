package dev.leasehold.testkit.history;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An exchange that destroyed {@code item} and created {@code products}, and whose deciding turn was
 * saved.
 *
 * @param useCount the state of {@code item} at the version that the exchange required
 */
record Craft(
    Operation operation, String item, String holder, long useCount, List<String> products) {
  /** Returns the craft that {@code operation} decided, or null if it decided none. */
  static @Nullable Craft find(History history, Operation operation) {
    EffectLog.Entry commit =
        history.getLog(operation.object()).findEntry(operation.token() + "/crafted");
    return commit == null
        ? null
        : new Craft(
            operation,
            operation.getText("item"),
            commit.detail().path("holder").asText(),
            commit.detail().path("useCount").asLong(),
            operation.getTextList("items"));
  }

  static List<Craft> listAll(History history) {
    return history.getCalls().stream()
        .map(call -> find(history, call.operation()))
        .filter(Objects::nonNull)
        .toList();
  }
}
