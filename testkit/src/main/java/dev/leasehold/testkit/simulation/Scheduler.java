package dev.leasehold.testkit.simulation;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Simulated time: runs tasks in the order of their due times, and in submission order at equal
 * times.
 */
final class Scheduler {
  static final long MILLISECOND = 1_000_000L;
  static final long SECOND = 1_000 * MILLISECOND;

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long nowNanos;
  private long submittedCount;

  private record Task(long dueNanos, long sequence, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  long getNanoTime() {
    return nowNanos;
  }

  void schedule(long delayNanos, Runnable action) {
    tasks.add(new Task(nowNanos + Math.max(0, delayNanos), submittedCount++, action));
  }

  /** Runs {@code action} every {@code intervalNanos} until it returns false. */
  void scheduleWhile(long intervalNanos, BooleanSupplier action) {
    schedule(
        intervalNanos,
        () -> {
          if (action.getAsBoolean()) {
            scheduleWhile(intervalNanos, action);
          }
        });
  }

  void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Returns false if {@code condition} did not become true within {@code timeoutNanos}. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      Task task = tasks.peek();
      if (task == null || task.dueNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      nowNanos = tasks.remove().dueNanos();
      task.action().run();
    }
    return true;
  }
}
