package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.util.timer.RaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timer;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ElectionTimerFactoryTest {
  @Test
  void runsTimeoutsWhileOthersAreBlocked() throws InterruptedException {
    RaftTimerFactory factory = JRaftUtils.raftTimerFactory();
    for (Timer timer :
        List.of(factory.getElectionTimer(true, "a"), factory.getVoteTimer(true, "b"))) {
      int taskCount = Runtime.getRuntime().availableProcessors() + 1;
      CountDownLatch allStarted = new CountDownLatch(taskCount);
      for (int index = 0; index < taskCount; index++) {
        timer.newTimeout(
            _ -> {
              allStarted.countDown();
              allStarted.await(30, TimeUnit.SECONDS);
            },
            1,
            TimeUnit.MILLISECONDS);
      }
      assertThat(allStarted.await(10, TimeUnit.SECONDS)).isTrue();
      timer.stop();
    }
  }
}
