package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs election timeouts off the few timer threads that all groups share. An election first waits
 * for the log to be synced, and JRaft never ends that wait if the write fails. JRaft finds this
 * class as a service.
 */
@SPI(priority = 100)
public final class ElectionTimerFactory extends DefaultRaftTimerFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(ElectionTimerFactory.class);
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("store-election-", 0).daemon().factory());

  @Override
  public Timer getElectionTimer(boolean shared, String name) {
    return new DispatchingTimer(super.getElectionTimer(shared, name));
  }

  @Override
  public Timer getVoteTimer(boolean shared, String name) {
    return new DispatchingTimer(super.getVoteTimer(shared, name));
  }

  private record DispatchingTimer(Timer delegate) implements Timer {
    @Override
    public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
      return delegate.newTimeout(
          timeout -> EXECUTOR.execute(() -> runTask(task, timeout)), delay, unit);
    }

    @Override
    public Set<Timeout> stop() {
      return delegate.stop();
    }

    private static void runTask(TimerTask task, Timeout timeout) {
      try {
        task.run(timeout);
      } catch (Exception error) {
        LOGGER.warn("An election timeout failed", error);
      }
    }
  }
}
