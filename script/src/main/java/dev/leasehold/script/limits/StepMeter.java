package dev.leasehold.script.limits;

import dev.leasehold.script.ScriptLimits;
import dev.leasehold.script.graal.Execution;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Measures a long step from outside its thread, and decides whether it has passed a limit. */
final class StepMeter {
  /**
   * Replay repeats a step that once was within its limits, and a migration may have to visit the
   * whole state.
   */
  private static final int EXTENDED_LIMIT_FACTOR = 10;

  private static final long MIN_SUSPECT_BYTES = 32L << 20;

  /** In a nearly full heap, a step that has allocated this much is taken for the cause. */
  private static final long FULL_HEAP_SUSPECT_BYTES = HeapUsage.MAX_BYTES / 16;

  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Execution execution;
  private final long threadId;
  private final CpuMeter cpuMeter;
  private final long maxAllocatedBytes;
  private final long startAllocatedBytes;
  private final long maxRetainedGrowth;

  /** The lowest reading, because a collection during the step removes earlier garbage. */
  private long minRetainedBytes = HeapUsage.getRetainedBytes();

  private long allocatedBytesAtStopRequest;
  private @Nullable Future<?> nextPoll;
  private long allocatedBytesAtPoll;

  StepMeter(Execution execution, ScriptLimits limits, boolean hasExtendedLimits) {
    this.execution = execution;
    int factor = hasExtendedLimits ? EXTENDED_LIMIT_FACTOR : 1;
    threadId = execution.getThread().threadId();
    cpuMeter = new CpuMeter(threadId, limits, factor);
    maxAllocatedBytes = limits.allocatedBytes() * factor;
    startAllocatedBytes = THREADS.getThreadAllocatedBytes(threadId);
    maxRetainedGrowth =
        Math.max(MIN_SUSPECT_BYTES, Runtime.getRuntime().maxMemory() / (hasExtendedLimits ? 2 : 4));
  }

  long getCpuNanos() {
    return cpuMeter.getCpuNanos();
  }

  /** Returns the message for a limit that the step has passed, or null. */
  @Nullable String findViolation() {
    collectIfUninterruptible();
    long allocatedBytes = getAllocatedBytes();
    if (allocatedBytes > maxAllocatedBytes) {
      return "The turn exceeded its allocation limit of " + (maxAllocatedBytes >> 20) + " MiB";
    }
    long retainedGrowth = Math.min(allocatedBytes, measureHeapGrowth());
    if (retainedGrowth > maxRetainedGrowth) {
      return "The turn exceeded its memory limit of " + (maxRetainedGrowth >> 20) + " MiB";
    } else if (allocatedBytes > FULL_HEAP_SUSPECT_BYTES && HeapUsage.isNearlyFull(allocatedBytes)) {
      return "The turn exceeded its memory limit, which is "
          + (FULL_HEAP_SUSPECT_BYTES >> 20)
          + " MiB while the worker's heap is nearly full";
    }
    if (cpuMeter.isLimitExceeded()) {
      return "The turn exceeded its CPU limit of " + cpuMeter.getLimitMillis() + " ms";
    }
    return null;
  }

  void markStopRequest() {
    allocatedBytesAtStopRequest = getAllocatedBytes();
  }

  /**
   * Returns whether the step has gone on allocating since {@link #markStopRequest}, and may exhaust
   * the heap.
   */
  boolean isFillingHeap() {
    collectIfUninterruptible();
    long allocatedBytes = getAllocatedBytes();
    return allocatedBytes - allocatedBytesAtStopRequest > HeapUsage.MAX_BYTES / 32
        && (Math.min(allocatedBytes, measureHeapGrowth()) > maxRetainedGrowth
            || HeapUsage.isNearlyFull(allocatedBytes));
  }

  /**
   * Forces a collection when one built-in has allocated a quarter of the heap, and after each
   * further eighth. Only a collection shows what is retained, and by the next regular one the young
   * generation may have taken all free memory.
   */
  private void collectIfUninterruptible() {
    long allocatedBytes = getAllocatedBytes();
    if (nextPoll == null) {
      if (allocatedBytes - allocatedBytesAtPoll > HeapUsage.MAX_BYTES / 32) {
        nextPoll = execution.watchNextPoll();
      }
    } else if (nextPoll.isDone()) {
      nextPoll = null;
      allocatedBytesAtPoll = allocatedBytes;
    } else if (allocatedBytes - allocatedBytesAtPoll > HeapUsage.MAX_BYTES / 4) {
      HeapUsage.collectGarbage();
      allocatedBytesAtPoll = allocatedBytes - HeapUsage.MAX_BYTES / 8;
    }
  }

  private long getAllocatedBytes() {
    return THREADS.getThreadAllocatedBytes(threadId) - startAllocatedBytes;
  }

  private long measureHeapGrowth() {
    long retainedBytes = HeapUsage.getRetainedBytes();
    minRetainedBytes = Math.min(minRetainedBytes, retainedBytes);
    return retainedBytes - minRetainedBytes;
  }
}
