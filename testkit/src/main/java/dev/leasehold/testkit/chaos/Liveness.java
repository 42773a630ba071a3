package dev.leasehold.testkit.chaos;

import dev.leasehold.admin.concurrent.TaskGroup;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.Callable;

/** Waits that fail a run if the cluster makes no progress. */
final class Liveness {
  /** How long a healthy cluster may take to finish any operation. */
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** After this time, a liveness check tries another gateway. */
  static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(500);

  private static final int CONCURRENCY = 64;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private Liveness() {}

  static TaskGroup createTaskGroup(int concurrency) {
    return TaskGroup.createVirtual(concurrency, TIMEOUT);
  }

  /** Runs {@code task} on all elements concurrently and waits for them. */
  static <T> void runForEach(Collection<T> elements, TaskGroup.ElementTask<T> task)
      throws IOException, InterruptedException {
    try (TaskGroup group = createTaskGroup(CONCURRENCY)) {
      group.runForEach(elements, task);
    }
  }

  /** Polls {@code condition}, and fails with {@code description} after {@link #TIMEOUT}. */
  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    if (!Polling.waitUntil(TIMEOUT, POLL_INTERVAL, condition::call)) {
      throw new AssertionError(
          "timed out after %d s waiting until %s".formatted(TIMEOUT.toSeconds(), description));
    }
  }
}
