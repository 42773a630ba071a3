package dev.leasehold.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.MethodLatency;
import dev.leasehold.protocol.control.TraceSample;
import dev.leasehold.protocol.control.TracedCall;
import dev.leasehold.protocol.object.ObjectReply;
import org.junit.jupiter.api.Test;

class CallStatisticsTest {
  private static final ObjectReply SUCCESS = new ObjectReply.Success(new byte[0], 1);
  private final CallStatistics statistics = new CallStatistics();

  @Test
  void selectsSlowestCallOfEachReasonAndIgnoresInventedMethods() {
    statistics.requestTrace("requested");
    recordCall("add", "sampled", SUCCESS, 1);
    recordCall("add", "ordinary", SUCCESS, 99);
    recordCall("add", "requested", SUCCESS, 1);
    recordCall("add", "slow", SUCCESS, 300);
    recordCall("add", "less slow", SUCCESS, 200);
    recordCall("add", "failed", ObjectReply.Failure.createScriptError("broken"), 1);
    recordCall("invented", "invented", new ObjectReply.Failure(ErrorCode.UNAVAILABLE, ""), 900);

    assertThat(statistics.listSelectedCalls())
        .hasSize(4)
        .allMatch(call -> call.reason().name().equalsIgnoreCase(call.callId()));
    assertThat(statistics.listLatencies(59_000_000_000L))
        .singleElement()
        .extracting(
            MethodLatency::name,
            MethodLatency::errorCount,
            MethodLatency::maxMillis,
            latency -> latency.bucketCounts().get(1))
        .containsExactly("box.add", 1L, 300.0, 3L);
    assertThat(statistics.listLatencies(60_000_000_000L)).isEmpty();
  }

  @Test
  void prefersCallInSampleAndKeepsListedCall() {
    recordCall("add", "listed", SUCCESS, 1);
    assertThat(statistics.listSelectedCalls()).hasSize(1);
    for (int index = 0; index < 5000; index++) {
      recordCall("add", "call-" + index, SUCCESS, 1);
    }
    assertThat(statistics.listSelectedCalls())
        .extracting(TracedCall::callId)
        .hasSize(2)
        .contains("listed")
        .anyMatch(callId -> TraceSample.containsHash(TraceSample.hashCallId(callId)));
  }

  @Test
  void boundsSelectionOfEachMethodSeparately() {
    recordCall("rare", "rare", SUCCESS, 200);
    for (long second = 0; second < 500; second++) {
      long startNanos = second * 1_000_000_000L;
      statistics.recordReply(
          "box/1", "add", "call-" + second, SUCCESS, startNanos, startNanos + 200_000_000);
    }
    assertThat(statistics.listSelectedCalls())
        .extracting(TracedCall::callId)
        .hasSize(SelectedCalls.MAX_CALL_COUNT + 1)
        .contains("rare", "call-499");
  }

  private void recordCall(String method, String callId, ObjectReply reply, long latencyMillis) {
    statistics.recordReply("box/1", method, callId, reply, 0, latencyMillis * 1_000_000);
  }
}
