package dev.leasehold.protocol.control;

/** A call that was selected for tracing, as its gateway saw it. */
public record TracedCall(
    String callId,
    Reason reason,
    long startMicros,
    String object,
    String method,
    double latencyMillis,
    String outcome) {
  public enum Reason {
    REQUESTED,
    FAILED,
    SLOW,
    SAMPLED
  }
}
