package dev.leasehold.gateway.api;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.control.TraceSample;
import dev.leasehold.protocol.control.TracedCall;
import dev.leasehold.protocol.control.TracedCall.Reason;
import java.util.ArrayDeque;
import java.util.stream.Stream;

/**
 * The latest calls of one function that were selected for one reason, one of each period. Among
 * slow calls that is the slowest. Otherwise it is the first in the {@link TraceSample}, whose turns
 * the workers keep longest, or else the first of all.
 */
final class SelectedCalls {
  static final int MAX_CALL_COUNT = 100;

  private static final long PERIOD_NANOS = 250_000_000L;
  private static final long SAMPLED_PERIOD_NANOS = 30_000_000_000L;

  private final Reason reason;
  private final ArrayDeque<TracedCall> calls = new ArrayDeque<>();
  private long periodStartNanos;
  private boolean isLatestInSample;

  /** A call that a user may have seen is not replaced. */
  private boolean isLatestRead;

  SelectedCalls(Reason reason) {
    this.reason = reason;
  }

  boolean acceptsCall(String callId, double latencyMillis, long nowNanos) {
    if (isNewPeriod(nowNanos)) {
      return true;
    }
    return reason == Reason.SLOW
        ? latencyMillis > calls.getFirst().latencyMillis()
        : !isLatestInSample && isInSample(callId);
  }

  /** Adds a call that {@link #acceptsCall} has accepted. */
  void addCall(TracedCall call, long nowNanos) {
    if (isNewPeriod(nowNanos)) {
      periodStartNanos = nowNanos;
    } else if (!isLatestRead) {
      calls.removeFirst();
    }
    calls.addFirst(call);
    if (calls.size() > MAX_CALL_COUNT) {
      calls.removeLast();
    }
    isLatestInSample = isInSample(call.callId());
    isLatestRead = false;
  }

  /** Returns the latest call first. */
  Stream<TracedCall> readCalls() {
    isLatestRead = true;
    return calls.stream();
  }

  private boolean isNewPeriod(long nowNanos) {
    long periodNanos = reason == Reason.SAMPLED ? SAMPLED_PERIOD_NANOS : PERIOD_NANOS;
    return calls.isEmpty() || nowNanos - periodStartNanos >= periodNanos;
  }

  private static boolean isInSample(String callId) {
    return TraceSample.containsHash(TraceSample.hashCallId(CallIds.normalize(callId)));
  }
}
