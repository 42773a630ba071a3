package dev.leasehold.worker.executor;

import dev.leasehold.script.HeapGuard;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The heap that the objects of all executors in one process occupy. Thread-safe. */
public final class WorkerMemory {
  /**
   * Tells whether the heap is nearly full once {@code addedBytes} are allocated. It may collect.
   */
  public interface HeapProbe {
    boolean isNearlyFull(long recentBytes, long addedBytes);
  }

  final DeclinedLoads declinedLoads = new DeclinedLoads();

  private final long heapBytes;
  private final LongSupplier measureRetainedBytes;
  private final HeapProbe probe;
  private final AtomicLong estimatedBytes = new AtomicLong();

  /** The part of {@link #estimatedBytes} that {@link #requestIdleRelease} would free. */
  private final AtomicLong idleBytes = new AtomicLong();

  /** The part of {@link #estimatedBytes} that belongs to no activation yet. */
  private final AtomicLong copyBytes = new AtomicLong();

  private final AtomicLong idleReleaseCount = new AtomicLong();

  /** The length of the logs that are being read, decoded or replayed. */
  private final AtomicLong loadingBytes = new AtomicLong();

  /** The estimated size of the evaluations of watched views. */
  private final AtomicLong viewBytes = new AtomicLong();

  /**
   * Creates the account of a heap of {@code heapBytes}.
   *
   * @param measureRetainedBytes returns an upper bound of the heap's long-lived content
   */
  public WorkerMemory(long heapBytes, LongSupplier measureRetainedBytes, HeapProbe probe) {
    this.probe = probe;
    this.heapBytes = heapBytes;
    this.measureRetainedBytes = measureRetainedBytes;
  }

  public long getEstimatedBytes() {
    return estimatedBytes.get();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  long getNonIdleBytes() {
    return estimatedBytes.get() - idleBytes.get();
  }

  long getCopyBytes() {
    return copyBytes.get();
  }

  void addCopyBytes(long difference) {
    copyBytes.addAndGet(difference);
  }

  void addIdleBytes(long difference) {
    idleBytes.addAndGet(difference);
  }

  /** Makes all executors release their idle objects. */
  void requestIdleRelease() {
    idleReleaseCount.incrementAndGet();
  }

  long getIdleReleaseCount() {
    return idleReleaseCount.get();
  }

  /** Returns whether a further log must wait for others, which may take an eighth of the heap. */
  boolean isLoadBudgetSpent(long logBytes) {
    long otherBytes = loadingBytes.get();
    return otherBytes > 0 && otherBytes + logBytes > heapBytes / 8;
  }

  /** Counts a log until {@link #releaseLoad}, if the heap has room for it and the other loads. */
  synchronized boolean tryReserveLoad(long logBytes, boolean mayExceedBudget) {
    if ((!mayExceedBudget && isLoadBudgetSpent(logBytes))
        || (isLarge(logBytes) && !hasRoom(0, loadingBytes.get() + logBytes))) {
      return false;
    }
    loadingBytes.addAndGet(logBytes);
    return true;
  }

  /** Counts {@code byteCount} until {@link #releaseViewBytes}, within an eighth of the heap. */
  boolean tryReserveViewBytes(long byteCount) {
    boolean hasRoom = viewBytes.addAndGet(byteCount) <= heapBytes / 8;
    if (!hasRoom) {
      releaseViewBytes(byteCount);
    }
    return hasRoom;
  }

  void releaseViewBytes(long byteCount) {
    viewBytes.addAndGet(-byteCount);
  }

  void releaseLoad(long logBytes) {
    loadingBytes.addAndGet(-logBytes);
  }

  /** Returns whether {@code byteCount} justifies a measurement, which may need a collection. */
  boolean isLarge(long byteCount) {
    return byteCount > heapBytes / 64;
  }

  /** Implements {@link HeapGuard}. */
  void requireHeap(long allocatedBytes, long neededBytes) {
    if (isLarge(allocatedBytes + neededBytes) && !hasRoom(allocatedBytes, neededBytes)) {
      throw new HeapGuard.FullHeapException();
    }
  }

  private boolean hasRoom(long recentBytes, long addedBytes) {
    boolean isFull = probe.isNearlyFull(recentBytes, addedBytes);
    if (isFull) {
      requestIdleRelease();
    }
    return !isFull;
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
