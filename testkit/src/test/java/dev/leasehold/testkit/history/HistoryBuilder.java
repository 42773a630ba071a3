package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Writes client events and final state step by step, as a correct or defective system would. */
final class HistoryBuilder {
  static final String GATEWAY = "worker-1";

  private static final ObjectMapper JSON = new ObjectMapper();

  private final List<HistoryEvent> events =
      new ArrayList<>(List.of(HistoryEvent.Header.of(1, 3, true, true)));
  private final Map<String, ObjectNode> documents = new LinkedHashMap<>();
  private long nowMicros;

  long advanceMillis(long millis) {
    nowMicros += millis * 1000;
    return nowMicros;
  }

  void addEvent(HistoryEvent event) {
    events.add(event);
  }

  ObjectNode getDocument(String object) {
    return documents.computeIfAbsent(object, _ -> JSON.createObjectNode().put("epoch", 5));
  }

  ArrayNode getLog(String object) {
    return getDocument(object).withArray("/state/log");
  }

  /** Returns the attempt ID. */
  long invokeOperation(String token, String object, String method, Map<String, ?> arguments) {
    long attemptId = events.size();
    events.add(
        new HistoryEvent.Invocation(
            attemptId,
            advanceMillis(1),
            GATEWAY,
            new Operation(token, token, object, method, JSON.valueToTree(arguments))));
    return attemptId;
  }

  void completeAttempt(long attemptId, JsonNode observation) {
    events.add(
        Completion.ofResult(
            attemptId,
            advanceMillis(1),
            JSON.createArrayNode().add(observation),
            observation.path("length").asLong()));
  }

  void failAttempt(long attemptId, String code) {
    events.add(Completion.ofError(attemptId, advanceMillis(1), code, ""));
  }

  /** Records a successful call and its first log entry. */
  JsonNode executeOperation(String token, String object, String method, Map<String, ?> arguments) {
    long attemptId = invokeOperation(token, object, method, arguments);
    JsonNode observation = appendEntry(object, token);
    completeAttempt(attemptId, observation);
    return observation;
  }

  JsonNode appendEntry(String object, String token) {
    return appendEntry(object, token, Map.of());
  }

  JsonNode appendEntry(String object, String token, Object detail) {
    getLog(object)
        .addObject()
        .put("token", token)
        .put("nonce", advanceMillis(1))
        .put("timeMs", nowMicros / 1000)
        .put("revision", 1)
        .set("detail", JSON.valueToTree(detail));
    return observeLog(object).put("token", token);
  }

  void removeLastEntry(String object) {
    getLog(object).remove(getLog(object).size() - 1);
  }

  ObjectNode observeLog(String object) {
    List<EffectLog.Entry> entries = new EffectLog(getDocument(object)).getEntries();
    return JSON.createObjectNode()
        .put("object", object)
        .put("length", entries.size())
        .put("digest", entries.getLast().digest());
  }

  List<HistoryEvent> buildEvents() {
    List<HistoryEvent> allEvents = new ArrayList<>(events);
    documents.forEach(
        (object, document) -> allEvents.add(new HistoryEvent.FinalState(object, document)));
    return allEvents;
  }
}
