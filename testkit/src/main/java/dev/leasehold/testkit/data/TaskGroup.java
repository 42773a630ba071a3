package dev.leasehold.testkit.data;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Runs blocking tasks, a bounded number at a time, and passes the first failure to the threads that
 * submit or wait.
 */
final class TaskGroup implements AutoCloseable {
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
  private final int concurrency;
  private final Semaphore permits;

  TaskGroup(int concurrency) {
    this.concurrency = concurrency;
    this.permits = new Semaphore(concurrency);
  }

  /** Starts {@code task}, first waiting while the group is full. */
  void submitTask(Task task) throws IOException, InterruptedException {
    throwFirstFailure();
    permits.acquire();
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException | RuntimeException | Error failure) {
            firstFailure.compareAndSet(null, failure);
          } finally {
            permits.release();
          }
        });
  }

  void awaitTasks() throws IOException, InterruptedException {
    while (!permits.tryAcquire(concurrency, 100, TimeUnit.MILLISECONDS)) {
      throwFirstFailure();
    }
    permits.release(concurrency);
    throwFirstFailure();
  }

  /** Interrupts the tasks that are still running, and waits for them. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void throwFirstFailure() throws IOException {
    switch (firstFailure.get()) {
      case null -> {}
      case IOException failure -> throw failure;
      case RuntimeException failure -> throw failure;
      case Error failure -> throw failure;
      case Throwable failure -> throw new IOException("a task was interrupted", failure);
    }
  }
}
