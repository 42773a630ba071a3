package dev.leasehold.gateway;

import dev.leasehold.transport.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** An event loop whose clock the test advances. */
public final class ManualLoop implements EventLoop {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private long nowNanos;
  private long lastSequence;

  public void advanceMillis(long millis) {
    long endNanos = nowNanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, ++lastSequence, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getTimeMillis() {
    return nowNanos / 1_000_000;
  }
}
