package dev.leasehold.transport.machine;

import java.time.Duration;

/**
 * Blocking waits for commands and tests. An interrupt throws {@link IllegalStateException} and
 * leaves the thread's interrupt status set.
 */
public final class Polling {
  private static final Duration DEFAULT_INTERVAL = Duration.ofMillis(50);
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  /** A polled condition. An exception ends the wait. */
  @FunctionalInterface
  public interface Condition<E extends Exception> {
    boolean isMet() throws E, InterruptedException;
  }

  private Polling() {}

  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  public static void sleepUntil(long deadlineNanos) {
    sleepFor(Duration.ofNanos(deadlineNanos - System.nanoTime()));
  }

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static <E extends Exception> boolean waitUntil(Duration timeout, Condition<E> condition)
      throws E {
    return waitUntil(timeout, DEFAULT_INTERVAL, condition);
  }

  public static <E extends Exception> boolean waitUntil(
      Duration timeout, Duration interval, Condition<E> condition) throws E {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try {
      while (!condition.isMet()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          return false;
        }
        Thread.sleep(interval);
      }
      return true;
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    }
  }

  /** Throws {@link IllegalStateException} with {@code description} after {@code timeout}. */
  public static <E extends Exception> void requireWithin(
      Duration timeout, String description, Condition<E> condition) throws E {
    if (!waitUntil(timeout, condition)) {
      throw new IllegalStateException(
          "Timed out after " + timeout.toSeconds() + " s waiting for: " + description);
    }
  }

  /** Calls {@link #requireWithin} with a timeout of 30 s. */
  public static <E extends Exception> void awaitCondition(
      String description, Condition<E> condition) throws E {
    requireWithin(DEFAULT_TIMEOUT, description, condition);
  }

  private static IllegalStateException restoreInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new IllegalStateException("Interrupted while waiting", cause);
  }
}
