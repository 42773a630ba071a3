package dev.leasehold.benchmark.load;

import org.jspecify.annotations.Nullable;

/**
 * Relates this process's {@link System#nanoTime} to the coordinator's, with bounds on the error. It
 * does not depend on wall clocks. Before its first sample, it takes both clocks to be the same.
 * Thread-safe.
 */
public final class ReferenceClock {
  /** The least and the greatest difference of the coordinator's time and the local one. */
  public record Offset(long minNanos, long maxNanos) {
    Offset widen(long marginNanos) {
      return new Offset(minNanos - marginNanos, maxNanos + marginNanos);
    }
  }

  /** The clocks drift by at most 1 in this many: NTP slews each by at most 1 in 2,000. */
  private static final long DRIFT_DIVISOR = 1000;

  private @Nullable Offset offset;
  private long sampleNanos;
  private volatile long estimatedOffsetNanos;

  /** Records that the coordinator's clock read {@code referenceNanos} between two local times. */
  public synchronized void addSample(long sentNanos, long referenceNanos, long receivedNanos) {
    Offset next =
        new Offset(referenceNanos - receivedNanos, referenceNanos - sentNanos)
            .widen((receivedNanos - sentNanos) / DRIFT_DIVISOR);
    if (offset != null) {
      Offset earlier = computeOffset(receivedNanos, receivedNanos);
      long minNanos = Math.max(earlier.minNanos, next.minNanos);
      long maxNanos = Math.min(earlier.maxNanos, next.maxNanos);
      // The bounds contradict each other after a clock has jumped, as in a migrated machine.
      next = minNanos <= maxNanos ? new Offset(minNanos, maxNanos) : next;
    }
    offset = next;
    sampleNanos = receivedNanos;
    estimatedOffsetNanos = next.minNanos + (next.maxNanos - next.minNanos) / 2;
  }

  /** Returns bounds that hold at all local times from {@code startNanos} to {@code endNanos}. */
  public synchronized Offset computeOffset(long startNanos, long endNanos) {
    long ageNanos = Math.max(Math.abs(startNanos - sampleNanos), Math.abs(endNanos - sampleNanos));
    return offset == null ? new Offset(0, 0) : offset.widen(ageNanos / DRIFT_DIVISOR);
  }

  /** Returns the best estimate of the coordinator's time. */
  public long getTimeMicros() {
    return (System.nanoTime() + estimatedOffsetNanos) / 1000;
  }

  public long convertToLocalNanos(long referenceNanos) {
    return referenceNanos - estimatedOffsetNanos;
  }
}
