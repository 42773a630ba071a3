package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderMonitorTest {
  private final List<Runnable> probeCallbacks = new ArrayList<>();
  private boolean isConnected = true;
  private final LeaderMonitor monitor =
      new LeaderMonitor(_ -> isConnected, (_, callback) -> probeCallbacks.add(callback));

  private int countChecksUntilFailure(boolean answersProbes) {
    monitor.recordContact("a");
    int checkCount = 0;
    for (; monitor.isLeaderAlive() && checkCount < 10_000; checkCount++) {
      monitor.checkLeader();
      if (answersProbes && !probeCallbacks.isEmpty()) {
        probeCallbacks.removeLast().run();
      }
    }
    return checkCount;
  }

  @Test
  void reportsDisconnectedLeaderAtFirstCheck() {
    isConnected = false;
    assertThat(countChecksUntilFailure(/* answersProbes= */ true)).isEqualTo(1);
  }

  @Test
  void reportsSilentLeaderAfterTimeout() {
    assertThat(countChecksUntilFailure(/* answersProbes= */ false))
        .isEqualTo(LeaderMonitor.TIMEOUT_CHECK_COUNT);
  }

  @Test
  void toleratesLeaderThatOnlyAnswersProbesForLimitedTime() {
    assertThat(countChecksUntilFailure(/* answersProbes= */ true))
        .isEqualTo(
            LeaderMonitor.MAX_PROBE_COUNT * LeaderMonitor.PROBE_CHECK_COUNT
                + LeaderMonitor.TIMEOUT_CHECK_COUNT);
  }

  @Test
  void acceptsStepDownOnlyFromLeader() {
    monitor.recordContact("a");
    monitor.recordStepDown("b");
    assertThat(monitor.isLeaderAlive()).isTrue();
    monitor.recordStepDown("a");
    assertThat(monitor.isLeaderAlive()).isFalse();
  }

  @Test
  void toleratesPauseOf300MillisecondsThatStartsBeforeHeartbeat() {
    long silenceNanos = (100 + 300) * 1_000_000L;
    assertThat(countChecksUntilFailure(/* answersProbes= */ false) * Replica.CHECK_INTERVAL_NANOS)
        .isGreaterThan(silenceNanos + 2 * Replica.CHECK_INTERVAL_NANOS);
  }
}
