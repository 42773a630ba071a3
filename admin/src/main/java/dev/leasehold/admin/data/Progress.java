package dev.leasehold.admin.data;

import java.util.function.Consumer;

/** Counts completed work, and reports the count at most once a second. Thread-safe. */
final class Progress {
  private static final long INTERVAL_NANOS = 1_000_000_000L;

  private final Consumer<String> listener;
  private final String verb;
  private final String unit;
  private long count;
  private long lastReportNanos = System.nanoTime();

  Progress(Consumer<String> listener, String verb, String unit) {
    this.listener = listener;
    this.verb = verb;
    this.unit = unit;
  }

  synchronized void addCount(long increment) {
    count += increment;
    if (System.nanoTime() - lastReportNanos >= INTERVAL_NANOS) {
      lastReportNanos = System.nanoTime();
      listener.accept(verb + " " + count + " " + unit);
    }
  }
}
