package dev.leasehold.worker.executor;

import org.jspecify.annotations.Nullable;

/**
 * The inputs, time and heap that an activation uses, and the limits that delay it. Like {@link
 * SchedulerEntry}, it is a superclass of {@link Activation}, which saves a cache miss.
 */
abstract sealed class ResourceUsage extends SchedulerEntry permits RecordedHeader {
  final Mailbox mailbox;
  final CostCounter cost = new CostCounter();

  private long tickNotBeforeNanos;
  private boolean isAwaitingShard;
  private long outageGraceEndNanos;
  private long lastUseNanos;

  /** Calls of {@link #markUsed}, less those for background work. */
  private long foregroundUseCount;

  private boolean hasBackgroundUse;
  private long runnableSinceNanos;

  /** Null until a client's call has been delayed. */
  private @Nullable OverloadDetector overload;

  private long heapBytes;

  /** 0 while the heap is below the limits of {@link MemoryBudget}. */
  private long maxHeapBytes;

  ResourceUsage(Mailbox mailbox, long nowNanos) {
    this.mailbox = mailbox;
    tickNotBeforeNanos = nowNanos;
    outageGraceEndNanos = nowNanos;
    lastUseNanos = nowNanos;
    runnableSinceNanos = nowNanos;
  }

  /** Keeps ticks and timers from running before {@code timeNanos}. They catch up afterwards. */
  final void delayTick(long timeNanos) {
    if (timeNanos - tickNotBeforeNanos > 0) {
      tickNotBeforeNanos = timeNanos;
    }
  }

  final long getTickNotBeforeNanos() {
    return tickNotBeforeNanos;
  }

  // Shard outages; see RetainedLogLimit.

  /** Holds back all work, because the log cannot be compacted during a shard's outage. */
  final void beginShardWait() {
    isAwaitingShard = true;
  }

  final void endShardWait(long nowNanos) {
    checkState(isAwaitingShard, "end its wait for a shard");
    isAwaitingShard = false;
    resumeHeldInputs(nowNanos);
  }

  final boolean isAwaitingShard() {
    return isAwaitingShard;
  }

  /** Lets the log grow by the work that an outage held back, until {@code endNanos}. */
  final void extendOutageGrace(long endNanos) {
    outageGraceEndNanos = endNanos;
  }

  final boolean isInOutageGrace(long nowNanos) {
    return nowNanos - outageGraceEndNanos < 0;
  }

  // Load.

  final void markUsed(long nowNanos) {
    lastUseNanos = nowNanos;
    foregroundUseCount++;
  }

  /** Records that the next {@link #markUsed} is for an index build or a bulk send. */
  final void markBackgroundUse() {
    hasBackgroundUse = true;
    foregroundUseCount--;
  }

  /** Returns whether there was background work, and no other. */
  final boolean hasNoForegroundUse() {
    return hasBackgroundUse && foregroundUseCount <= 0;
  }

  /** Records that the mailbox's delay before {@code nowNanos} had another cause than load. */
  final void markRunnable(long nowNanos) {
    runnableSinceNanos = nowNanos;
  }

  final void resumeHeldInputs(long nowNanos) {
    markRunnable(nowNanos);
    mailbox.restoreHeld();
  }

  final long getLastUseNanos() {
    return lastUseNanos;
  }

  final long getRunnableSinceNanos() {
    return runnableSinceNanos;
  }

  final OverloadDetector getOrCreateOverloadDetector(long maxDelayNanos, long nowNanos) {
    if (overload == null) {
      overload = new OverloadDetector(maxDelayNanos, nowNanos);
    }
    return overload;
  }

  // Heap; see MemoryBudget.

  final long getHeapBytes() {
    return heapBytes;
  }

  /** Sets the estimated heap use, and returns by how much it has grown. */
  final long updateHeapBytes(long newHeapBytes) {
    long growthBytes = newHeapBytes - heapBytes;
    heapBytes = newHeapBytes;
    return growthBytes;
  }

  /**
   * Limits growth to {@code marginBytes} unless it is limited already. Returns the maximum size.
   */
  final long limitHeapGrowth(long marginBytes) {
    if (maxHeapBytes == 0) {
      maxHeapBytes = heapBytes + marginBytes;
    }
    return Math.max(maxHeapBytes, heapBytes);
  }

  final void liftHeapLimit() {
    maxHeapBytes = 0;
  }

  /** Throws unless {@code isLegal}. {@code transition} completes "cannot" in the message. */
  abstract void checkState(boolean isLegal, String transition);
}
