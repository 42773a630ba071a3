package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** A call or subscription that failed, after any retries. */
public sealed class LeaseholdException extends RuntimeException permits RefusedException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final @Nullable String callId;
  private final boolean isRetrySafe;

  LeaseholdException(ErrorCode code, String message, @Nullable String callId) {
    this(code, message, callId, false);
  }

  LeaseholdException(ErrorCode code, String message, @Nullable String callId, boolean isRetrySafe) {
    super(message);
    this.code = code;
    this.callId = callId;
    this.isRetrySafe = isRetrySafe;
  }

  static LeaseholdException fromProblem(JsonNode problem, @Nullable String callId) {
    ErrorCode code = ErrorCode.parse(problem.path("code").asText());
    String message = describeProblem(problem);
    boolean isRetrySafe = problem.path("retrySafe").asBoolean();
    return code == ErrorCode.REFUSED
        ? new RefusedException(
            message, callId, problem.path("reason").asText(), problem.path("details"), isRetrySafe)
        : new LeaseholdException(code, message, callId, isRetrySafe);
  }

  static String describeProblem(JsonNode problem) {
    return problem.path("code").asText() + ": " + problem.path("detail").asText();
  }

  /** Returns whether this holds for every attempt with the call ID, and not only for one. */
  boolean isFinalOutcome() {
    return !isRetrySafe
        && (code == ErrorCode.REFUSED
            || code == ErrorCode.SCRIPT_ERROR
            || code == ErrorCode.CALL_ID_CONFLICT);
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the ID with which the call can be repeated safely, or null if it was never sent. */
  public @Nullable String getCallId() {
    return callId;
  }

  /**
   * Returns whether the call failed before its handler started. Its call ID is then unused, so a
   * retry runs once the cause is repaired.
   */
  public boolean isRetrySafe() {
    return isRetrySafe;
  }
}
