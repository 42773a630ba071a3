package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.core.Scheduler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RaftSchedulerTest {
  /** A replicator computes this delay if the wall clock steps back by 72 s between two readings. */
  @Test
  void stepOfTheWallClockDoesNotPostponeHeartbeat() {
    Scheduler scheduler = JRaftUtils.raftTimerFactory().getRaftScheduler(true, 1, "test");
    try {
      assertThat(
              scheduler
                  .schedule(() -> {}, 72_100, TimeUnit.MILLISECONDS)
                  .getDelay(TimeUnit.MILLISECONDS))
          .isLessThanOrEqualTo(RaftNodeOptions.BASE_TIMEOUT_MILLIS);
    } finally {
      scheduler.shutdown();
    }
  }
}
