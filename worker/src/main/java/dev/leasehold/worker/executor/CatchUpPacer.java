package dev.leasehold.worker.executor;

/**
 * Keeps the late ticks of one registration from catching up at the expense of commands. While
 * clients' inputs wait in their mailboxes, ticks start at little over their nominal rate.
 *
 * <p>Each tick costs its interval divided by the number of ticking objects. Ticks that are on time
 * therefore cost one second per second, whatever their intervals.
 */
final class CatchUpPacer {
  private static final double LIMITED_SPEED = 1.1;

  // Ticks that are on time can fall due together, for this long or in this number.
  private static final long BURST_NANOS = 100_000_000;
  private static final int BURST_TICK_COUNT = 32;

  private long limitEndNanos;

  /** The time up to which the started ticks have used the limited rate. */
  private long usedUntilNanos;

  private long burstNanos = BURST_NANOS;

  CatchUpPacer(long nowNanos) {
    limitEndNanos = nowNanos;
    usedUntilNanos = nowNanos;
  }

  void limitUntil(long endNanos) {
    limitEndNanos += Math.max(0, endNanos - limitEndNanos);
  }

  boolean mustWait(long nowNanos) {
    return nowNanos - limitEndNanos < 0 && usedUntilNanos - nowNanos > burstNanos;
  }

  /** Counts a tick of an object with {@code intervalMillis}, one of {@code tickingCount}. */
  void countTick(int intervalMillis, int tickingCount, long nowNanos) {
    long costNanos = (long) (1e6 * intervalMillis / LIMITED_SPEED / Math.max(1, tickingCount));
    burstNanos = Math.max(BURST_NANOS, BURST_TICK_COUNT * costNanos);
    usedUntilNanos = nowNanos + Math.clamp(usedUntilNanos - nowNanos, 0, burstNanos) + costNanos;
  }
}
