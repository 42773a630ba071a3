package dev.leasehold.client;

import java.util.concurrent.ThreadLocalRandom;

/** Random delays that grow with the number of retries. */
final class Backoff {
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 2000;
  private static final long CONNECTION_SPACING_MILLIS = 1000;
  private static final int MAX_SPACING_DOUBLINGS = 3;

  private Backoff() {}

  /** Returns the delay before a request or a refused connection is tried again. */
  static long computeBackoffMillis(int retryCount) {
    long limit = Math.min(MAX_BACKOFF_MILLIS, MIN_BACKOFF_MILLIS << Math.min(retryCount, 10));
    return ThreadLocalRandom.current().nextLong(limit / 2, limit + 1);
  }

  /** Returns the delay between connections that may each cost a running gateway a handshake. */
  static long computeSpacingMillis(int retryCount) {
    long minimum = CONNECTION_SPACING_MILLIS << Math.min(retryCount, MAX_SPACING_DOUBLINGS);
    return ThreadLocalRandom.current().nextLong(minimum, minimum * 3 / 2);
  }
}
