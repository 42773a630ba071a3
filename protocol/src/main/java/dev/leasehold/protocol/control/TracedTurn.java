package dev.leasehold.protocol.control;

import dev.leasehold.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * One turn in the chain of a client's call.
 *
 * @param startMicros by the worker's wall clock
 * @param queuedMillis from the input's arrival at the executor to the start of the turn
 * @param committingMillis from the end of the turn until the executor learned of its commit; null
 *     if the turn saved nothing or its commit is not confirmed
 * @param waitsFor the service methods that the turn called, or null
 */
public record TracedTurn(
    long startMicros,
    String object,
    String method,
    int release,
    String worker,
    double queuedMillis,
    double runningMillis,
    @Nullable Double committingMillis,
    String outcome,
    @Nullable String waitsFor) {
  /** Returns whether {@code failureCode} makes a trace a failed one, which no refusal does. */
  public static boolean isError(@Nullable ErrorCode failureCode) {
    return failureCode == ErrorCode.SCRIPT_ERROR
        || failureCode == ErrorCode.UNAVAILABLE
        || failureCode == ErrorCode.OUTCOME_UNKNOWN;
  }

  /** Returns {@code ok}, or the wire name of {@code failureCode}. */
  public static String describeOutcome(@Nullable ErrorCode failureCode) {
    return failureCode == null ? "ok" : failureCode.getWireName();
  }
}
