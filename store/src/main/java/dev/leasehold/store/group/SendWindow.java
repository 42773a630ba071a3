package dev.leasehold.store.group;

import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;

/**
 * Lets one sender encode output only as fast as its connection drains, and counts the unsent part
 * against the node's {@link OutputBudget}. It belongs to one loop.
 */
public final class SendWindow {
  private static final long POLL_INTERVAL_NANOS = 1_000_000;

  private final OutputBudget budget;
  private final Link link;
  private final EventLoop loop;
  private final Runnable retryTask;

  /** Reserved, and not passed to the link yet. */
  private long reservedBytes;

  /** An upper bound of this sender's part of the link's unsent bytes. */
  private long unsentBytes;

  private long acquiredBytes;
  private boolean isBlocked;
  private boolean isPolling;

  /** {@code retryTask} runs shortly after {@link #tryReserveBytes} has returned false. */
  public SendWindow(OutputBudget budget, Link link, EventLoop loop, Runnable retryTask) {
    this.budget = budget;
    this.link = link;
    this.loop = loop;
    this.retryTask = retryTask;
  }

  /** Returns whether the sender may encode {@code byteCount} more bytes. */
  public boolean tryReserveBytes(long byteCount) {
    return tryReserveBytes(byteCount, /* isResult= */ false);
  }

  private boolean tryReserveBytes(long byteCount, boolean isResult) {
    if (computeMissingBytes(byteCount) > 0) {
      releaseSentBytes();
    }
    long missingBytes = computeMissingBytes(byteCount);
    if (missingBytes > 0) {
      schedulePoll();
      // The surplus spares the next small messages the budget's lock.
      if (!tryAcquireBytes(missingBytes + OutputBudget.GUARANTEED_BYTES, isResult)) {
        isBlocked = true;
        return false;
      }
    }
    reservedBytes += byteCount;
    return true;
  }

  /** As {@link #tryReserveBytes(long)}, for a reply, an event or another counted item. */
  public boolean tryReserveResultBytes(long byteCount) {
    return tryReserveBytes(byteCount, /* isResult= */ true);
  }

  /** Records that all reserved bytes were passed to the link. */
  public void markSent() {
    unsentBytes += reservedBytes;
    reservedBytes = 0;
  }

  private long computeMissingBytes(long byteCount) {
    return reservedBytes + unsentBytes + byteCount - acquiredBytes - OutputBudget.GUARANTEED_BYTES;
  }

  private boolean tryAcquireBytes(long byteCount, boolean isResult) {
    boolean isAcquired =
        budget.tryAcquireBytes(this, reservedBytes + unsentBytes, byteCount, isResult);
    acquiredBytes += isAcquired ? byteCount : 0;
    return isAcquired;
  }

  private void releaseSentBytes() {
    unsentBytes = Math.min(unsentBytes, link.getUnsentBytes());
    long surplusBytes = Math.min(acquiredBytes, -computeMissingBytes(0));
    if (surplusBytes > 0) {
      acquiredBytes -= surplusBytes;
      budget.releaseBytes(surplusBytes);
    }
  }

  private void schedulePoll() {
    if (!isPolling) {
      isPolling = true;
      loop.schedule(POLL_INTERVAL_NANOS, this::pollLink);
    }
  }

  private void pollLink() {
    isPolling = false;
    releaseSentBytes();
    if (acquiredBytes > 0) {
      schedulePoll();
    }
    if (isBlocked) {
      isBlocked = false;
      retryTask.run();
      if (!isBlocked) {
        budget.cancelWait(this);
      }
    }
  }
}
