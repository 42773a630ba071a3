package dev.leasehold.store.peer;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Times the status messages of one connection, which the peer acknowledges in order. It describes
 * the link, not the load of its ends, since a leader always has more load than a follower.
 */
final class RoundTripWindow {
  /** About 3 s. */
  private static final int SAMPLE_COUNT = 32;

  // A round trip this long counts after fewer samples.
  private static final long SEVERE_NANOS = 200_000_000;
  private static final int SEVERE_SAMPLE_COUNT = 8;

  /** TCP repairs a lost status when the next one arrives, 100 ms later, or after 200 ms. */
  private static final long MIN_STALL_NANOS = 80_000_000;

  /** Queueing causes delays of every length, and a loss none between this and a stall. */
  private static final long MIN_QUEUEING_NANOS = 10_000_000;

  private final Queue<Long> sendNanos = new ArrayDeque<>();

  /** The oldest first. */
  private final Queue<Long> samples = new ArrayDeque<>();

  /** Skips the samples of a process that has just started. */
  private int skippedCount;

  void recordStatus(long nowNanos) {
    sendNanos.add(nowNanos);
  }

  void recordAcknowledgement(long nowNanos) {
    Long startNanos = sendNanos.poll();
    if (skippedCount < SAMPLE_COUNT) {
      skippedCount++;
    } else if (startNanos != null) {
      samples.add(nowNanos - startNanos);
      if (samples.size() > SAMPLE_COUNT) {
        samples.remove();
      }
    }
  }

  /** Returns the shortest recent round trip, or 0 if there are too few. */
  long getBaseMicros() {
    long recentNanos = findMinimum(SEVERE_SAMPLE_COUNT);
    return TimeUnit.NANOSECONDS.toMicros(
        recentNanos >= SEVERE_NANOS ? recentNanos : findMinimum(SAMPLE_COUNT));
  }

  /** Returns the number of runs of late acknowledgements, unless queueing explains them. */
  int countLosses() {
    long baseNanos = findMinimum(samples.size());
    int stallCount = 0;
    int queuedCount = 0;
    boolean wasStalled = false;
    for (long nanos : samples) {
      boolean isStalled = nanos - baseNanos >= MIN_STALL_NANOS;
      stallCount += isStalled && !wasStalled ? 1 : 0;
      queuedCount += !isStalled && !wasStalled && nanos - baseNanos >= MIN_QUEUEING_NANOS ? 1 : 0;
      wasStalled = isStalled;
    }
    return queuedCount > stallCount ? 0 : stallCount;
  }

  private long findMinimum(int sampleCount) {
    return samples.size() < sampleCount
        ? 0
        : samples.stream().skip(samples.size() - sampleCount).min(Long::compare).orElse(0L);
  }
}
