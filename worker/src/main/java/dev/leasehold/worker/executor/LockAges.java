package dev.leasehold.worker.executor;

import java.util.List;

/**
 * Measures how long exchanges have kept objects locked. A lock has no timeout, because only its
 * initiator knows the decision.
 */
final class LockAges {
  private static final long SCAN_INTERVAL_MILLIS = 5000;

  private final TurnClock clock;
  private long previousScanMillis;
  private long maxAgeMillis;

  LockAges(TurnClock clock) {
    this.clock = clock;
    previousScanMillis = clock.getUptimeMillis();
  }

  /** Returns the age, at the latest scan, of the oldest exchange that had a lock here, or 0. */
  long getMaxAgeMillis(List<ShardRegistration> registrations) {
    if (clock.getUptimeMillis() - previousScanMillis >= SCAN_INTERVAL_MILLIS) {
      previousScanMillis = clock.getUptimeMillis();
      maxAgeMillis = 0;
      registrations.forEach(registration -> registration.getActivations().forEach(this::addAge));
    }
    return maxAgeMillis;
  }

  private void addAge(Activation activation) {
    // The first condition saves loading the log of every other object into the cache.
    if (activation.hasRecordedOpenWork() && activation.isLoaded() && activation.isLocked()) {
      long lockTimeMillis = activation.getLog().getExchanges().getLockTimeMillis();
      maxAgeMillis = Math.max(maxAgeMillis, clock.getWallTimeMillis() - lockTimeMillis);
    }
  }
}
