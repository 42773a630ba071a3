package dev.leasehold.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.MethodLatency;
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

    assertThat(statistics.takeSelectedCalls())
        .hasSize(4)
        .allMatch(call -> call.reason().name().equalsIgnoreCase(call.callId()));
    assertThat(statistics.takeSelectedCalls()).isEmpty();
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

  private void recordCall(String method, String callId, ObjectReply reply, long latencyMillis) {
    statistics.recordReply("box/1", method, callId, reply, 0, latencyMillis * 1_000_000);
  }
}
