package dev.leasehold.system;

import java.time.Duration;
import java.util.concurrent.Callable;

final class Polling {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private Polling() {}

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("timed out waiting until " + description);
      }
      Thread.sleep(50);
    }
  }
}
