package dev.leasehold.admin.archive;

import java.time.Duration;

/** An archive gets a cut every {@code interval}, and keeps it for {@code period} if it fits. */
public record Retention(Duration interval, Duration period, long maxBytes) {
  public static final Duration MAX_INTERVAL = Duration.ofMinutes(1);

  public Retention {
    if (!interval.isPositive() || interval.compareTo(MAX_INTERVAL) > 0) {
      throw new IllegalArgumentException(
          "the interval (%d s) must be from 1 to %d s"
              .formatted(interval.toSeconds(), MAX_INTERVAL.toSeconds()));
    }
    if (period.compareTo(interval) < 0) {
      throw new IllegalArgumentException(
          "the retention (%d s) must not be below the interval (%d s)"
              .formatted(period.toSeconds(), interval.toSeconds()));
    }
  }
}
