package dev.leasehold.transport;

import java.util.concurrent.Executor;

/**
 * One thread with a task queue and clocks. Protocol logic runs on a loop and reads time only from
 * it.
 */
public interface EventLoop extends Executor {
  /** Queues {@code task} behind the tasks and input already pending. Callable from any thread. */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} once after {@code delayNanos}. Callable from any thread. */
  Cancellable schedule(long delayNanos, Runnable task);

  /** Returns the monotonic time. Only differences have meaning. */
  long getNanoTime();

  /** Returns the wall-clock time, which may jump. */
  long getTimeMillis();

  /**
   * Returns an estimate of the time for which the input that is being handled has waited for the
   * loop's other work. Callable only on the loop.
   */
  default long getInputDelayNanos() {
    return 0;
  }

  /**
   * Lets a loop that is woken by many sockets sleep this long between polls. Callable only on it.
   */
  default void suggestWakeUpInterval(long intervalNanos) {}

  interface Cancellable {
    void cancel();
  }
}
