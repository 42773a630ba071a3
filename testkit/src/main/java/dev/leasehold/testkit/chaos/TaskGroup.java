package dev.leasehold.testkit.chaos;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs a bounded number of actions on virtual threads and reports the first failure. */
final class TaskGroup implements AutoCloseable {
  /**
   * How long a healthy cluster may take to finish anything before a liveness failure is reported.
   */
  static final Duration LIVENESS_TIMEOUT = Duration.ofSeconds(60);

  /** A blocking action on one element of a list. */
  @FunctionalInterface
  interface ElementAction<T> {
    void run(T element) throws Exception;
  }

  private final Map<Thread, Object> runningTasks = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private final int maxConcurrency;
  private final Semaphore permits;

  TaskGroup(int maxConcurrency) {
    this.maxConcurrency = maxConcurrency;
    permits = new Semaphore(maxConcurrency);
  }

  /** Runs {@code action} on all elements concurrently and waits for them. */
  static <T> void runForEach(Collection<T> elements, ElementAction<T> action)
      throws InterruptedException {
    try (TaskGroup group = new TaskGroup(64)) {
      for (T element : elements) {
        group.acquirePermits(1);
        group.startThread(element, () -> action.run(element));
      }
      group.awaitCompletion();
    }
  }

  /** Polls {@code condition}, and fails with {@code description} after the liveness timeout. */
  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + LIVENESS_TIMEOUT.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError(
            "timed out after %d s waiting until %s"
                .formatted(LIVENESS_TIMEOUT.toSeconds(), description));
      }
      Thread.sleep(200);
    }
  }

  /** Starts {@code action} unless the group is full; {@code subject} names it in a failure. */
  void tryStart(Object subject, Action action) {
    if (permits.tryAcquire()) {
      startThread(subject, action);
    }
  }

  void awaitCompletion() throws InterruptedException {
    acquirePermits(maxConcurrency);
    permits.release(maxConcurrency);
  }

  void rethrowFailure() {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new AssertionError(failure.getMessage(), failure);
    }
  }

  /** Interrupts the running actions and waits until they have ended. */
  @Override
  public void close() {
    runningTasks.keySet().forEach(Thread::interrupt);
    permits.acquireUninterruptibly(maxConcurrency);
    permits.release(maxConcurrency);
  }

  private void acquirePermits(int count) throws InterruptedException {
    if (!permits.tryAcquire(count, LIVENESS_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      rethrowFailure();
      throw new AssertionError(
          "%d tasks did not finish within %d s, such as %s"
              .formatted(
                  runningTasks.size(),
                  LIVENESS_TIMEOUT.toSeconds(),
                  runningTasks.values().stream().limit(3).toList()));
    }
    if (firstFailure.get() != null) {
      permits.release(count);
      rethrowFailure();
    }
  }

  private void startThread(Object subject, Action action) {
    Thread thread =
        Thread.ofVirtual()
            .unstarted(
                () -> {
                  try {
                    action.run();
                  } catch (InterruptedException _) {
                    // Only close() interrupts these threads.
                  } catch (Exception | AssertionError e) {
                    firstFailure.compareAndSet(null, e);
                  } finally {
                    runningTasks.remove(Thread.currentThread());
                    permits.release();
                  }
                });
    runningTasks.put(thread, subject);
    thread.start();
  }
}
