package dev.leasehold.admin.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.protocol.ErrorCode;
import java.io.IOException;
import java.util.Objects;

/** An error response of the HTTP API. */
public final class AdminException extends IOException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final transient JsonNode problem;

  public AdminException(int status, JsonNode problem) {
    super(describe(status, problem));
    this.status = status;
    this.problem = problem;
  }

  /**
   * Returns the error of a call that may have been executed, whatever its {@code lastFailure} says.
   */
  public static AdminException createUnknownOutcome(String callId, IOException lastFailure) {
    int status = ErrorCode.OUTCOME_UNKNOWN.getHttpStatus();
    ObjectNode problem =
        JsonNodeFactory.instance
            .objectNode()
            .put("code", ErrorCode.OUTCOME_UNKNOWN.getWireName())
            .put("status", status)
            .put(
                "detail",
                "the call may have been executed; last error: "
                    + Objects.requireNonNullElse(lastFailure.getMessage(), lastFailure.toString()));
    problem.putObject("details").put("callId", callId);
    return new AdminException(status, problem);
  }

  /** Returns an error that the client has found, and that another attempt may not meet. */
  public static AdminException createUnavailable(String detail) {
    int status = ErrorCode.UNAVAILABLE.getHttpStatus();
    return new AdminException(
        status,
        JsonNodeFactory.instance
            .objectNode()
            .put("code", ErrorCode.UNAVAILABLE.getWireName())
            .put("status", status)
            .put("detail", detail));
  }

  public int getStatus() {
    return status;
  }

  /** Returns the RFC 9457 problem document. */
  public JsonNode getProblem() {
    return problem;
  }

  public String getCode() {
    return problem.path("code").asText();
  }

  private static String describe(int status, JsonNode problem) {
    StringBuilder text = new StringBuilder(problem.path("code").asText("HTTP " + status));
    String detail = problem.path("detail").asText("");
    String reason = problem.path("reason").asText("");
    if (reason.equals("invalid_release")) {
      return "the scripts are invalid, and nothing was deployed:\n" + detail;
    }
    if (!detail.contains(reason)) {
      text.append(": ").append(reason);
    }
    if (!detail.isEmpty()) {
      text.append(": ").append(detail);
    }
    if (problem.hasNonNull("details")) {
      text.append(' ').append(problem.get("details"));
    }
    if (problem.path("retrySafe").asBoolean()) {
      text.append(" (this attempt did not start the handler, so a retry is safe)");
    }
    return text.toString();
  }
}
