package dev.leasehold.admin.archive;

import java.time.Duration;

/**
 * An archive gets a cut every {@code interval}, and keeps it for {@code period} if it fits into
 * {@code maxBytes}.
 */
public record Retention(Duration interval, Duration period, long maxBytes) {
  /** As {@code maxBytes}: half of the archive's file system, which a full one would stop. */
  public static final long HALF_OF_DISK = 0;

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
