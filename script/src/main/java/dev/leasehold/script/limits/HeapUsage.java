package dev.leasehold.script.limits;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;

/** Measures the heap of this process. Thread-safe. */
public final class HeapUsage {
  public static final long MAX_BYTES = Runtime.getRuntime().maxMemory();
  private static final long NEARLY_FULL_BYTES = MAX_BYTES / 10 * 7;
  private static final long COLLECTION_THRESHOLD_BYTES = MAX_BYTES / 10 * 8;

  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final List<MemoryPoolMXBean> POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP)
          .toList();

  /**
   * A collection that found the heap nearly full is not repeated for this multiple of its duration.
   */
  private static final int RESULT_LIFETIME_FACTOR = 20;

  private static long fullUntilNanos = System.nanoTime();
  private static long reachableBytes;

  private HeapUsage() {}

  /**
   * Returns the size of the objects that have survived a collection or were too large for the young
   * generation. Some of them may be unreachable.
   */
  public static long getRetainedBytes() {
    long retainedBytes = 0;
    for (MemoryPoolMXBean pool : POOLS) {
      // Except with ZGC, only the pool of long-lived objects supports a usage threshold.
      boolean isOld = pool.isUsageThresholdSupported() && !pool.getName().contains("Young");
      MemoryUsage usage = isOld ? pool.getUsage() : pool.getCollectionUsage();
      retainedBytes += usage == null ? 0 : usage.getUsed();
    }
    return retainedBytes;
  }

  /**
   * Returns whether reachable objects take 70% of the heap. That may need a full collection, so
   * call it only for a script that has allocated a considerable share.
   *
   * @param suspectBytes recent allocations, which may be reachable although no collection has seen
   *     them
   */
  public static boolean isNearlyFull(long suspectBytes) {
    return isNearlyFull(suspectBytes, 0);
  }

  /** Like {@link #isNearlyFull(long)}, after a further allocation of {@code addedBytes}. */
  public static synchronized boolean isNearlyFull(long suspectBytes, long addedBytes) {
    long usedBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    if (usedBytes + addedBytes <= COLLECTION_THRESHOLD_BYTES
        || getRetainedBytes() + Math.min(suspectBytes, MAX_BYTES / 4) + addedBytes
            <= COLLECTION_THRESHOLD_BYTES) {
      return false;
    }
    long startNanos = System.nanoTime();
    if (addedBytes + (startNanos - fullUntilNanos < 0 ? reachableBytes : 0) > NEARLY_FULL_BYTES) {
      return true;
    }
    System.gc();
    reachableBytes = getRetainedBytes();
    boolean isFull = reachableBytes + addedBytes > NEARLY_FULL_BYTES;
    fullUntilNanos =
        startNanos + (isFull ? RESULT_LIFETIME_FACTOR * (System.nanoTime() - startNanos) : 0);
    return isFull;
  }

  /**
   * Makes the next {@link #isNearlyFull} measure again, because a stopped step has freed its
   * memory.
   */
  static synchronized void invalidateMeasurement() {
    fullUntilNanos = System.nanoTime();
  }

  /** Returns the total that the calling thread has allocated. */
  public static long getAllocatedBytes() {
    return THREADS.getCurrentThreadAllocatedBytes();
  }
}
