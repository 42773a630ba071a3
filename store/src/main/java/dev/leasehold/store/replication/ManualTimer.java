package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.util.timer.Timeout;
import com.alipay.sofa.jraft.util.timer.Timer;
import com.alipay.sofa.jraft.util.timer.TimerTask;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A JRaft timer that ignores delays: its latest timeout expires when {@link #expireTimeout} is
 * called. Thread-safe.
 */
final class ManualTimer implements Timer {
  private final AtomicReference<@Nullable PendingTimeout> pending = new AtomicReference<>();

  /** Runs the pending timeout on {@code executor}. There is none while the previous one runs. */
  void expireTimeout(Executor executor) {
    PendingTimeout timeout = pending.getAndSet(null);
    if (timeout != null) {
      timeout.isExpired = true;
      executor.execute(timeout::runTask);
    }
  }

  @Override
  public Timeout newTimeout(TimerTask task, long delay, TimeUnit unit) {
    PendingTimeout timeout = new PendingTimeout(task);
    pending.set(timeout);
    return timeout;
  }

  @Override
  public Set<Timeout> stop() {
    Timeout timeout = pending.getAndSet(null);
    return timeout == null ? Set.of() : Set.of(timeout);
  }

  private final class PendingTimeout implements Timeout {
    private final TimerTask task;
    private volatile boolean isExpired;

    PendingTimeout(TimerTask task) {
      this.task = task;
    }

    void runTask() {
      try {
        task.run(this);
      } catch (Exception error) {
        throw new IllegalStateException("A JRaft timeout failed", error);
      }
    }

    @Override
    public Timer timer() {
      return ManualTimer.this;
    }

    @Override
    public TimerTask task() {
      return task;
    }

    @Override
    public boolean isExpired() {
      return isExpired;
    }

    @Override
    public boolean isCancelled() {
      return !isExpired && !equals(pending.get());
    }

    @Override
    public boolean cancel() {
      return pending.compareAndSet(this, null);
    }
  }
}
