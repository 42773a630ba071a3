package dev.leasehold.admin.concurrent;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Runs blocking tasks, a bounded number at a time, and passes the first failure to the threads that
 * submit or wait.
 */
public final class TaskGroup implements AutoCloseable {
  private static final long FAILURE_POLL_MILLIS = 100;

  private final ExecutorService executor;
  private final int concurrency;
  private final @Nullable Duration timeout;
  private final Semaphore permits;
  private final Map<Thread, Object> runningSubjects = new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** A blocking operation on one element of a collection. */
  @FunctionalInterface
  public interface ElementTask<T> {
    void run(T element) throws Exception;
  }

  /** Uses platform threads, for tasks that also compute, and waits without a timeout. */
  public TaskGroup(int concurrency) {
    this(Executors.newCachedThreadPool(), concurrency, null);
  }

  private TaskGroup(ExecutorService executor, int concurrency, @Nullable Duration timeout) {
    this.executor = executor;
    this.concurrency = concurrency;
    this.timeout = timeout;
    permits = new Semaphore(concurrency);
  }

  /**
   * Uses virtual threads. A wait that exceeds {@code timeout} throws {@link IllegalStateException}.
   */
  public static TaskGroup createVirtual(int concurrency, Duration timeout) {
    return new TaskGroup(Executors.newVirtualThreadPerTaskExecutor(), concurrency, timeout);
  }

  /** Starts {@code task}, first waiting while the group is full. */
  public void submitTask(Task task) throws IOException, InterruptedException {
    submitTask(task, task);
  }

  /** Like {@link #submitTask(Task)}; {@code subject} identifies the task in a timeout's message. */
  public void submitTask(Object subject, Task task) throws IOException, InterruptedException {
    acquirePermits(1);
    startTask(subject, task);
  }

  /** Starts {@code task} unless the group is full. */
  public void trySubmitTask(Object subject, Task task) {
    if (permits.tryAcquire()) {
      startTask(subject, task);
    }
  }

  /** Runs {@code task} on each of {@code elements}, and then calls {@link #awaitTasks}. */
  public <T> void runForEach(Iterable<T> elements, ElementTask<T> task)
      throws IOException, InterruptedException {
    for (T element : elements) {
      submitTask(element, () -> task.run(element));
    }
    awaitTasks();
  }

  /** Waits until all tasks have succeeded, or one has failed. */
  public void awaitTasks() throws IOException, InterruptedException {
    acquirePermits(concurrency);
    permits.release(concurrency);
  }

  /** Throws the first failure of a task, if there is one. */
  public void throwFirstFailure() throws IOException {
    switch (firstFailure.get()) {
      case null -> {}
      case IOException failure -> throw failure;
      case RuntimeException failure -> throw failure;
      case Error failure -> throw failure;
      case Throwable failure -> throw new IOException("a task failed with " + failure, failure);
    }
  }

  /** Interrupts the tasks that are still running, and waits for them. It reports no failure. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void acquirePermits(int count) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (!permits.tryAcquire(count, FAILURE_POLL_MILLIS, TimeUnit.MILLISECONDS)) {
      throwFirstFailure();
      if (timeout != null && System.nanoTime() - startNanos >= timeout.toNanos()) {
        throw new IllegalStateException(
            "%d tasks did not finish within %d s, such as %s"
                .formatted(
                    runningSubjects.size(),
                    timeout.toSeconds(),
                    runningSubjects.values().stream().limit(3).toList()));
      }
    }
    if (firstFailure.get() != null) {
      permits.release(count);
      throwFirstFailure();
    }
  }

  private void startTask(Object subject, Task task) {
    executor.execute(
        () -> {
          runningSubjects.put(Thread.currentThread(), subject);
          try {
            task.run();
          } catch (Throwable failure) {
            if (!(failure instanceof InterruptedException && executor.isShutdown())) {
              firstFailure.compareAndSet(null, failure);
            }
          } finally {
            runningSubjects.remove(Thread.currentThread());
            permits.release();
          }
        });
  }
}
