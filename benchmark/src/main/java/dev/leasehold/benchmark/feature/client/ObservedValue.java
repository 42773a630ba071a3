package dev.leasehold.benchmark.feature.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.concurrent.TimeUnit;

/** The latest value of a watch or subscription. Thread-safe. */
final class ObservedValue {
  static final long TIMEOUT_SECONDS = 30;

  private JsonNode value = MissingNode.getInstance();

  synchronized JsonNode getValue() {
    return value;
  }

  synchronized void setValue(JsonNode newValue) {
    value = newValue;
    notifyAll();
  }

  /** Ignores {@code data} unless its count follows that of the previous event. */
  synchronized void addEvent(JsonNode data) {
    if (data.path("count").longValue() == value.path("count").longValue() + 1) {
      setValue(data);
    }
  }

  synchronized void waitFor(String pointer, long expected) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (value.at(pointer).asLong(-1) != expected) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new IllegalStateException(
            "%s is '%s', expected %d".formatted(pointer, value.at(pointer), expected));
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("Interrupted while waiting for " + pointer, e);
      }
    }
  }
}
