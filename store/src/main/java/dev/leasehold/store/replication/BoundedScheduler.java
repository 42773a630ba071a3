package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.core.Scheduler;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;

/**
 * Limits JRaft's delays to {@link RaftNodeOptions#BASE_TIMEOUT_MILLIS}, the longest that it
 * intends. JRaft 1.4.1 computes those of heartbeats, retries and catch-up from two readings of the
 * wall clock, so a backward step between them would be added to the delay.
 */
final class BoundedScheduler implements Scheduler {
  private final Scheduler delegate;

  BoundedScheduler(Scheduler delegate) {
    this.delegate = delegate;
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable command, long delay, TimeUnit unit) {
    return delegate.schedule(
        command,
        Math.min(unit.toMillis(delay), RaftNodeOptions.BASE_TIMEOUT_MILLIS),
        TimeUnit.MILLISECONDS);
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable command, long initialDelay, long period, TimeUnit unit) {
    return delegate.scheduleAtFixedRate(command, initialDelay, period, unit);
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable command, long initialDelay, long delay, TimeUnit unit) {
    return delegate.scheduleWithFixedDelay(command, initialDelay, delay, unit);
  }

  @Override
  public void shutdown() {
    delegate.shutdown();
  }
}
