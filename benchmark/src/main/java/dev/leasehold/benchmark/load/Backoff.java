package dev.leasehold.benchmark.load;

import java.util.random.RandomGenerator;

/** The exponential backoff with jitter that the WebSocket protocol prescribes. */
final class Backoff {
  private static final int MIN_MILLIS = 50;
  private static final int MAX_MILLIS = 2000;
  private static final int MAX_SHIFT = 6;

  private Backoff() {}

  static int drawDelayMillis(int earlierFailureCount, RandomGenerator random) {
    int maxMillis = Math.min(MAX_MILLIS, MIN_MILLIS << Math.min(earlierFailureCount, MAX_SHIFT));
    return random.nextInt(maxMillis / 2, maxMillis + 1);
  }
}
