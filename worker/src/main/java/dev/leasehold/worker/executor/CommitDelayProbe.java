package dev.leasehold.worker.executor;

/**
 * Tells whether slow commits are caused by the load, as on a saturated disk, or take that long at
 * any load, as on a disk with slow syncs. A delay that does not fall while the {@link TickCredit}'s
 * window halves is tolerated from then on.
 */
final class CommitDelayProbe {
  private static final long MIN_TOLERATED_NANOS = 500_000_000;

  /** Halving the window must leave at most this fraction of the delay. */
  private static final double EFFECTIVE_FRACTION = 0.75;

  /** A commit waits for one sync or for two, so its time varies by this factor at any load. */
  private static final int VARIATION_FACTOR = 2;

  private long toleratedNanos = MIN_TOLERATED_NANOS;

  /** The window before the current reduction, and the longest commit since; 0 without one. */
  private double startWindow;

  private long peakNanos;

  /** Returns whether the window should shrink after a commit of {@code commitNanos}. */
  boolean isDelayedByLoad(long commitNanos, double window, double minWindow) {
    toleratedNanos =
        Math.clamp(
            VARIATION_FACTOR * VARIATION_FACTOR * commitNanos, MIN_TOLERATED_NANOS, toleratedNanos);
    if (commitNanos > toleratedNanos) {
      if (peakNanos == 0 || commitNanos < EFFECTIVE_FRACTION * peakNanos) {
        startWindow = window;
        peakNanos = commitNanos;
        return true;
      }
      if (window > Math.max(minWindow, startWindow / 2)) {
        peakNanos = Math.max(peakNanos, commitNanos);
        return true;
      }
      toleratedNanos = VARIATION_FACTOR * commitNanos;
    }
    peakNanos = 0;
    return false;
  }
}
