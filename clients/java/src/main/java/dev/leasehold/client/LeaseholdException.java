package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** A call or subscription that failed, after any retries. */
public sealed class LeaseholdException extends RuntimeException permits RefusedException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final String reason;
  private final @Nullable String callId;
  private final boolean isRetrySafe;

  /** Whether the application chose {@link #callId}, so that others may have sent it too. */
  private final boolean isSuppliedId;

  LeaseholdException(ErrorCode code, String message, @Nullable String callId) {
    this(code, "", message, callId, /* isRetrySafe= */ false, /* isSuppliedId= */ false);
  }

  LeaseholdException(
      ErrorCode code,
      String reason,
      String message,
      @Nullable String callId,
      boolean isRetrySafe,
      boolean isSuppliedId) {
    super(message);
    this.code = code;
    this.reason = reason;
    this.callId = callId;
    this.isRetrySafe = isRetrySafe;
    this.isSuppliedId = isSuppliedId;
  }

  static LeaseholdException fromProblem(
      JsonNode problem, @Nullable String callId, boolean isSuppliedId) {
    ErrorCode code = ErrorCode.parse(problem.path("code").asText());
    String message = describeProblem(problem);
    String reason = problem.path("reason").asText();
    boolean isRetrySafe = problem.path("retrySafe").asBoolean();
    return code == ErrorCode.REFUSED
        ? new RefusedException(
            message, callId, reason, problem.path("details"), isRetrySafe, isSuppliedId)
        : new LeaseholdException(code, reason, message, callId, isRetrySafe, isSuppliedId);
  }

  static String describeProblem(JsonNode problem) {
    return problem.path("code").asText() + ": " + problem.path("detail").asText();
  }

  /** Returns whether the server gives this error to every attempt with the call ID. */
  boolean isFinalOutcome() {
    return !isRetrySafe
        && (code == ErrorCode.REFUSED
            || code == ErrorCode.SCRIPT_ERROR
            || code == ErrorCode.CALL_ID_CONFLICT);
  }

  /**
   * Returns whether this is the outcome of every attempt with the call ID. If not, one may have run
   * or may still run.
   */
  public boolean isFinal() {
    return isSuppliedId ? isFinalOutcome() : code != ErrorCode.OUTCOME_UNKNOWN;
  }

  @Override
  public String getMessage() {
    return super.getMessage()
        + (isSuppliedId && !isFinal() ? "; another attempt with this call ID may take effect" : "");
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the first argument of a script's {@code refuse}, or the runtime's reason, or "". */
  public String getReason() {
    return reason;
  }

  /** Returns the ID with which the call can be repeated safely, or null if it was never sent. */
  public @Nullable String getCallId() {
    return callId;
  }

  /**
   * Returns whether this attempt failed before its handler started. It did not use up the call ID,
   * so a retry runs once the cause is repaired.
   */
  public boolean isRetrySafe() {
    return isRetrySafe;
  }
}
