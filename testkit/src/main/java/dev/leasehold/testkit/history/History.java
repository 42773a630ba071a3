package dev.leasehold.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import dev.leasehold.testkit.history.HistoryEvent.FinalState;
import dev.leasehold.testkit.history.HistoryEvent.Header;
import dev.leasehold.testkit.history.HistoryEvent.Invocation;
import dev.leasehold.testkit.history.HistoryEvent.Notification;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A complete list of events, indexed for the checkers. */
public final class History {
  private static final EffectLog EMPTY_LOG = new EffectLog(NullNode.instance);

  private final List<HistoryEvent> events;
  private final Header header;
  private final Map<String, Call> callsByToken = new LinkedHashMap<>();
  private final Map<String, JsonNode> documents = new LinkedHashMap<>();
  private final Map<String, EffectLog> logs = new LinkedHashMap<>();
  private final List<Observation> observations = new ArrayList<>();

  /** Indexes {@code events}, the first of which must be a {@link Header}. */
  public History(List<HistoryEvent> events) {
    if (events.isEmpty() || !(events.getFirst() instanceof Header first)) {
      throw new IllegalArgumentException("a history must begin with an event of type \"header\"");
    }
    if (first.formatVersion() != Header.FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "formatVersion (%d) of the history must be %d"
              .formatted(first.formatVersion(), Header.FORMAT_VERSION));
    }
    this.header = first;
    this.events = List.copyOf(events);
    Map<Long, Completion> completions = new HashMap<>();
    for (Completion completion : listEvents(Completion.class)) {
      completions.put(completion.attemptId(), completion);
    }
    for (Invocation invocation : listEvents(Invocation.class)) {
      callsByToken
          .computeIfAbsent(
              invocation.operation().token(),
              _ -> new Call(invocation.operation(), new ArrayList<>()))
          .attempts()
          .add(new Call.Attempt(invocation, completions.get(invocation.attemptId())));
    }
    for (FinalState state : listEvents(FinalState.class)) {
      if (state.document().isObject()) {
        documents.put(state.object(), state.document());
        logs.put(state.object(), new EffectLog(state.document()));
      }
    }
    callsByToken.values().forEach(this::addObservations);
    for (Notification notification : listEvents(Notification.class)) {
      observations.add(
          Observation.parse(
              notification.data(),
              Long.MIN_VALUE,
              notification.timeMicros(),
              "event " + notification.eventNumber()));
    }
  }

  private void addObservations(Call call) {
    Operation operation = call.operation();
    for (Call.Attempt attempt : call.attempts()) {
      Completion completion = attempt.completion();
      if (completion == null || completion.outcome() != Outcome.OK) {
        continue;
      }
      // A retried command returns what an earlier attempt observed; a retried query runs again.
      long startMicros =
          operation.isQuery()
              ? attempt.invocation().timeMicros()
              : call.findEarliestExecutionMicros().orElseThrow();
      for (JsonNode node : completion.body()) {
        observations.add(
            Observation.parse(
                node,
                startMicros,
                completion.timeMicros(),
                operation.method() + " " + operation.token()));
      }
    }
  }

  public Header getHeader() {
    return header;
  }

  public <T extends HistoryEvent> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public Collection<Call> getCalls() {
    return Collections.unmodifiableCollection(callsByToken.values());
  }

  /** Returns the final log of {@code objectId}, which is empty if the object does not exist. */
  public EffectLog getLog(String objectId) {
    return logs.getOrDefault(objectId, EMPTY_LOG);
  }

  /** Returns the final inspection document of every object that exists, by ID. */
  public Map<String, JsonNode> getDocuments() {
    return Collections.unmodifiableMap(documents);
  }

  @Nullable Call findCall(String token) {
    return callsByToken.get(token);
  }

  /** Returns the entry that the first turn of {@code operation} wrote, if that turn was saved. */
  EffectLog.@Nullable Entry findFirstEntry(Operation operation) {
    return getLog(operation.object()).findEntry(operation.token());
  }

  /** Returns whether a trader's operation ran to its end without a refusal. */
  public boolean hasEndedUnrefused(Operation operation) {
    EffectLog.Entry end = getLog(operation.object()).findEntry(operation.token() + "/end");
    return end != null && !end.detail().has("refusal");
  }

  List<Observation> getObservations() {
    return observations;
  }
}
