package dev.leasehold.worker.executor;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The heap that the objects of all executors in one process occupy. Thread-safe. */
public final class WorkerMemory {
  private final long heapBytes;
  private final LongSupplier measureRetainedBytes;
  private final AtomicLong estimatedBytes = new AtomicLong();

  /**
   * Creates the account of a heap of {@code heapBytes}.
   *
   * @param measureRetainedBytes returns an upper bound of the heap's long-lived content
   */
  public WorkerMemory(long heapBytes, LongSupplier measureRetainedBytes) {
    this.heapBytes = heapBytes;
    this.measureRetainedBytes = measureRetainedBytes;
  }

  public long getEstimatedBytes() {
    return estimatedBytes.get();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Adds {@code difference} to the estimate, and returns the bytes in use. The estimate ignores
   * sharing and the measurement includes garbage, so the lower one counts.
   */
  long addBytes(long difference) {
    long estimate = estimatedBytes.addAndGet(difference);
    return estimate < heapBytes / 4
        ? estimate
        : Math.min(estimate, measureRetainedBytes.getAsLong());
  }
}
