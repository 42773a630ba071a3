package dev.leasehold.script.limits;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Measures the heap of this process. Thread-safe. */
public final class HeapUsage {
  public static final long MAX_BYTES = Runtime.getRuntime().maxMemory();
  private static final long NEARLY_FULL_BYTES = MAX_BYTES / 10 * 7;
  private static final long COLLECTION_THRESHOLD_BYTES = MAX_BYTES / 10 * 8;

  // A load holds its log beside the state for a short time, and has no alternative that needs less.
  private static final long LOAD_LIMIT_BYTES = MAX_BYTES / 100 * 85;
  private static final long LOAD_COLLECTION_THRESHOLD_BYTES = MAX_BYTES / 10 * 9;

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

  /** About 1 s per GiB. Eight processors needed a quarter of that for small objects. */
  private static final long MAX_PAUSE_NANOS_PER_BYTE = 1;

  /** Scripts allocate during the wait for a listener, so it gets only this part of the pause. */
  private static final int ANNOUNCEMENT_TIMEOUT_DIVISOR = 100;

  private static final List<PauseListener> PAUSE_LISTENERS = new CopyOnWriteArrayList<>();

  /** Learns of each forced collection, which stops all threads. */
  public interface PauseListener {
    /** The collection begins when the result completes, or after a short timeout. */
    Future<?> announcePause(long maxPauseNanos);

    void endPause();
  }

  private static long fullUntilNanos = System.nanoTime();
  private static long reachableBytes;

  private HeapUsage() {}

  public static void addPauseListener(PauseListener listener) {
    PAUSE_LISTENERS.add(listener);
  }

  public static void removePauseListener(PauseListener listener) {
    PAUSE_LISTENERS.remove(listener);
  }

  /** Forces a full collection. */
  static synchronized void collectGarbage() {
    long maxPauseNanos = Runtime.getRuntime().totalMemory() * MAX_PAUSE_NANOS_PER_BYTE;
    for (PauseListener listener : PAUSE_LISTENERS) {
      try {
        listener
            .announcePause(maxPauseNanos)
            .get(maxPauseNanos / ANNOUNCEMENT_TIMEOUT_DIVISOR, TimeUnit.NANOSECONDS);
      } catch (TimeoutException | ExecutionException _) {
        // An exhausted heap is worse than an unannounced pause.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
    System.gc();
    PAUSE_LISTENERS.forEach(PauseListener::endPause);
  }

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
  public static synchronized boolean isNearlyFull(long suspectBytes) {
    return mayExceed(COLLECTION_THRESHOLD_BYTES, Math.min(suspectBytes, MAX_BYTES / 4))
        && isReachableAbove(NEARLY_FULL_BYTES);
  }

  /**
   * Like {@link #isNearlyFull}, but returns whether reachable objects take 85% of the heap after a
   * load has allocated another {@code addedBytes}.
   */
  public static synchronized boolean isTooFullToLoad(long suspectBytes, long addedBytes) {
    return mayExceed(LOAD_COLLECTION_THRESHOLD_BYTES - addedBytes, suspectBytes)
        && isReachableAbove(LOAD_LIMIT_BYTES - addedBytes);
  }

  private static boolean mayExceed(long thresholdBytes, long suspectBytes) {
    long usedBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    return usedBytes > thresholdBytes && getRetainedBytes() + suspectBytes > thresholdBytes;
  }

  private static synchronized boolean isReachableAbove(long limitBytes) {
    long startNanos = System.nanoTime();
    if ((startNanos - fullUntilNanos < 0 ? reachableBytes : 0) > limitBytes) {
      return true;
    }
    collectGarbage();
    reachableBytes = getRetainedBytes();
    boolean isFull = reachableBytes > limitBytes;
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
