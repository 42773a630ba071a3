package dev.leasehold.script.engine;

import dev.leasehold.script.limits.HeapUsage;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Keeps the local variables of one release's suspended handlers from exhausting the heap. What a
 * handler retains cannot be measured, so what its steps allocated serves as an upper bound.
 */
final class SuspendedMemory {
  static final int MIN_COUNTED_BYTES = 64 << 10;
  private static final long MIN_SUSPECT_BYTES = HeapUsage.MAX_BYTES / 16;
  private static final long CHECK_INTERVAL_BYTES = HeapUsage.MAX_BYTES / 256;

  /** Weak, because a discarded object does not report the end of its handlers. */
  private final Map<Continuation, Long> bytesByHandler = new WeakHashMap<>();

  private long bytesSinceCheck;

  /**
   * Counts a step that allocated {@code allocatedBytes}, or returns false if its handler may not
   * suspend.
   */
  boolean admitSuspension(Continuation continuation, long allocatedBytes) {
    if (allocatedBytes < MIN_COUNTED_BYTES) {
      return true;
    }
    bytesSinceCheck += allocatedBytes;
    if (bytesSinceCheck > CHECK_INTERVAL_BYTES) {
      bytesByHandler.keySet().removeIf(other -> other.outstandingCount == 0);
      long totalBytes = bytesByHandler.values().stream().mapToLong(Long::longValue).sum();
      if (totalBytes + allocatedBytes > MIN_SUSPECT_BYTES
          && HeapUsage.isNearlyFull(totalBytes + allocatedBytes)) {
        return false;
      }
      bytesSinceCheck = 0;
    }
    bytesByHandler.merge(continuation, allocatedBytes, Long::sum);
    return true;
  }
}
