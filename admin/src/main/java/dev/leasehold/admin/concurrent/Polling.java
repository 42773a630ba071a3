package dev.leasehold.admin.concurrent;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Blocking waits for the thread that directs a benchmark. */
public final class Polling {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The benchmark was interrupted", e);
    }
  }

  public static void sleepUntil(long deadlineNanos) {
    sleepFor(Duration.ofNanos(deadlineNanos - System.nanoTime()));
  }

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      sleepFor(POLL_INTERVAL);
    }
    return true;
  }

  /** Like {@link #waitUntil}, but a timeout throws an exception that names {@code description}. */
  public static void requireWithin(
      Duration timeout, String description, BooleanSupplier condition) {
    if (!waitUntil(timeout, condition)) {
      throw new IllegalStateException(
          "Timed out after " + timeout.toSeconds() + " s waiting for " + description);
    }
  }
}
