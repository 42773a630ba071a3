package dev.leasehold.store.shard.leader;

import dev.leasehold.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Runs tasks at once by default, and leaves timers to the test. */
final class InlineLoop implements EventLoop {
  final List<Runnable> timers = new ArrayList<>();
  Executor executor = Runnable::run;

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public long getTimeMillis() {
    return 0;
  }
}
