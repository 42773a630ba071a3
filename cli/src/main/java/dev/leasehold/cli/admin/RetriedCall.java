package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * A command's call, which is repeated under one call ID.
 *
 * @param isSuppliedId whether others may have sent {@code callId} too
 */
record RetriedCall(
    AdminClient client,
    String objectId,
    String method,
    String callId,
    boolean isSuppliedId,
    @Nullable String caller) {
  private static final int MAX_ATTEMPT_COUNT = 3;

  private enum FailureKind {
    /** The outcome of the call, whichever attempt ran it. */
    FINAL,
    /** This attempt was not executed, and a later one may be. */
    TRANSIENT,
    /** This attempt was not executed, for a cause that an immediate retry would meet too. */
    REJECTED,
    /** This attempt may have been executed. */
    UNKNOWN
  }

  /** Returns {@code {result, version}}. */
  JsonNode run(Object body, PrintWriter errorWriter) throws IOException, InterruptedException {
    boolean possiblyExecuted = false;
    for (int attempt = 1; ; attempt++) {
      try {
        return client.call(objectId, method, body, callId, caller);
      } catch (IOException e) {
        FailureKind kind = classifyFailure(e);
        if (kind == FailureKind.FINAL || (attempt == 1 && e instanceof ConnectException)) {
          throw e;
        }
        possiblyExecuted |= kind == FailureKind.UNKNOWN;
        if (kind == FailureKind.REJECTED || attempt == MAX_ATTEMPT_COUNT) {
          if (!possiblyExecuted && !(isSuppliedId && kind == FailureKind.TRANSIENT)) {
            throw e;
          }
          errorWriter.println("To repeat this call safely, add --call-id " + callId);
          throw AdminException.createUnknownOutcome(callId, e);
        }
        Thread.sleep(250L * attempt);
      }
    }
  }

  private static FailureKind classifyFailure(IOException failure) {
    if (!(failure instanceof AdminException response)) {
      return failure instanceof ConnectException ? FailureKind.TRANSIENT : FailureKind.UNKNOWN;
    }
    return switch (response.getCode()) {
      case "unavailable", "overloaded" -> FailureKind.TRANSIENT;
      case "refused", "script_error", "call_id_conflict" ->
          response.getProblem().path("retrySafe").asBoolean()
              ? FailureKind.REJECTED
              : FailureKind.FINAL;
      // A response without a code comes from a proxy.
      case "outcome_unknown", "" ->
          response.getStatus() >= 500 ? FailureKind.UNKNOWN : FailureKind.REJECTED;
      default -> FailureKind.REJECTED;
    };
  }
}
