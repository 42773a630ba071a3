package dev.leasehold.testkit.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;

/**
 * One line of a history. All times are microseconds on the recording client's monotonic clock.
 * testkit/README.md describes the JSON Lines form.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = HistoryEvent.Header.class, name = "header"),
  @JsonSubTypes.Type(value = HistoryEvent.Invocation.class, name = "invocation"),
  @JsonSubTypes.Type(value = HistoryEvent.Completion.class, name = "completion"),
  @JsonSubTypes.Type(value = HistoryEvent.Inspection.class, name = "inspection"),
  @JsonSubTypes.Type(value = HistoryEvent.Notification.class, name = "notification"),
  @JsonSubTypes.Type(value = HistoryEvent.EventGap.class, name = "eventGap"),
  @JsonSubTypes.Type(value = HistoryEvent.EndOfEvents.class, name = "endOfEvents"),
  @JsonSubTypes.Type(value = HistoryEvent.WatchStart.class, name = "watchStart"),
  @JsonSubTypes.Type(value = HistoryEvent.ViewValue.class, name = "viewValue"),
  @JsonSubTypes.Type(value = HistoryEvent.WatchEnd.class, name = "watchEnd"),
  @JsonSubTypes.Type(value = HistoryEvent.Fault.class, name = "fault"),
  @JsonSubTypes.Type(value = HistoryEvent.Deployment.class, name = "deployment"),
  @JsonSubTypes.Type(value = HistoryEvent.FinalState.class, name = "finalState")
})
public sealed interface HistoryEvent {
  /**
   * The first event: the conditions that the run declared before it began.
   *
   * @param checksTickSchedule whether tick counts must match elapsed time; false if clocks jump or
   *     the run does not wait for ticks to catch up
   */
  record Header(
      int formatVersion,
      long seed,
      int minSuccessCount,
      boolean requiresFault,
      boolean checksTickSchedule)
      implements HistoryEvent {
    public static final int FORMAT_VERSION = 1;

    public static Header of(
        long seed, int minSuccessCount, boolean requiresFault, boolean checksTickSchedule) {
      return new Header(FORMAT_VERSION, seed, minSuccessCount, requiresFault, checksTickSchedule);
    }
  }

  /** Recorded before an attempt is sent. Without a {@link Completion}, its outcome is unknown. */
  record Invocation(long attemptId, long timeMicros, String gateway, Operation operation)
      implements HistoryEvent {}

  /**
   * The end of an attempt.
   *
   * @param code the API's error code, {@link #NOT_SENT} or {@link #NO_RESPONSE}; empty for a result
   * @param body the result, or a description of the error
   * @param version the object's version in a reply with a result, otherwise 0
   */
  record Completion(
      long attemptId, long timeMicros, Outcome outcome, String code, JsonNode body, long version)
      implements HistoryEvent {
    /** The client could not connect. */
    public static final String NOT_SENT = "not_sent";

    /** The connection closed or the client's timeout passed. */
    public static final String NO_RESPONSE = "no_response";

    public static Completion ofResult(
        long attemptId, long timeMicros, JsonNode result, long version) {
      return new Completion(attemptId, timeMicros, Outcome.OK, "", result, version);
    }

    public static Completion ofError(
        long attemptId, long timeMicros, String code, String description) {
      boolean unknown = code.equals("outcome_unknown") || code.equals(NO_RESPONSE);
      return new Completion(
          attemptId,
          timeMicros,
          unknown ? Outcome.UNKNOWN : Outcome.FAILED,
          code,
          TextNode.valueOf(description),
          0);
    }

    /** Returns whether the API tells a client to retry with the same call ID. */
    @JsonIgnore
    public boolean isRetryable() {
      return outcome == Outcome.UNKNOWN
          || code.equals("unavailable")
          || code.equals("overloaded")
          || code.equals(NOT_SENT);
    }
  }

  /** An object's lease and version as an inspection during the run reported them. */
  record Inspection(
      String object, long startMicros, long endMicros, long epoch, long version, String worker)
      implements HistoryEvent {}

  /** An event that a subscriber of {@code object} received; {@code data} is an observation. */
  record Notification(String object, long timeMicros, long eventNumber, JsonNode data)
      implements HistoryEvent {}

  /** The subscriber of {@code object} was told that it will not get these events, inclusive. */
  record EventGap(String object, long timeMicros, long fromNumber, long toNumber)
      implements HistoryEvent {}

  /** The world has settled, and the subscriber of {@code object} has had time to catch up. */
  record EndOfEvents(String object) implements HistoryEvent {}

  /**
   * Precedes each request with which {@code watcher} begins or resumes its watch of {@code tail}.
   */
  record WatchStart(String watcher, String object, long timeMicros) implements HistoryEvent {}

  /** The copy that {@code watcher} had after a snapshot or patch. */
  record ViewValue(String watcher, long timeMicros, long version, boolean isPatch, JsonNode value)
      implements HistoryEvent {}

  /**
   * The watch has ended with an error that is not retryable; or, if {@code error} is empty, the
   * world has settled and {@code watcher} has had time to catch up.
   */
  record WatchEnd(String watcher, String error) implements HistoryEvent {}

  /** A fault or operator action that was in force during the whole interval. */
  record Fault(String kind, String target, long startMicros, long endMicros)
      implements HistoryEvent {
    /** No byte passes between the worker {@code target} and any store node. */
    public static final String ISOLATE_WORKER = "isolate-worker";
  }

  /** The deployment of a {@link TestWorld} revision returned at {@code timeMicros}. */
  record Deployment(int revision, long timeMicros) implements HistoryEvent {}

  /**
   * An object after the world has settled.
   *
   * @param document the response to {@code GET /v1/objects/ID}, or JSON null for {@code not_found}
   */
  record FinalState(String object, JsonNode document) implements HistoryEvent {}
}
