package dev.leasehold.store.group;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the memory that a store node's output to its clients takes. Encoded output has one limit,
 * for which a {@link SendWindow} waits. Replies and events that wait to be encoded have another,
 * and copies of logs a third. Thread-safe.
 */
public final class OutputBudget {
  /** A link may have this much output even while others have used up the budget. */
  public static final int GUARANTEED_BYTES = 64 << 10;

  private static final int HEAP_DIVISOR = 8;
  private static final int WINDOW_DIVISOR = 16;
  private static final long MAX_WINDOW_BYTES = 8 << 20;
  private static final long MIN_LIMIT_BYTES = 8 << 20;

  private final long maxBytes;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong copiedLogBytes = new AtomicLong();

  // Guarded by this.
  private final SequencedSet<SendWindow> waitingWindows = new LinkedHashSet<>();
  private long encodedBytes;

  public OutputBudget(long heapBytes) {
    maxBytes = Math.max(MIN_LIMIT_BYTES, heapBytes / HEAP_DIVISOR);
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  /** Returns a negative number while the limit is exceeded. */
  public long getFreeQueueBytes() {
    return maxBytes - queuedBytes.get();
  }

  public void adjustQueuedBytes(long difference) {
    queuedBytes.addAndGet(difference);
  }

  /** Returns whether the unsaved parts of logs with {@code logBytes} in all may be copied now. */
  public boolean canCopyLogs(long logBytes) {
    return logBytes <= GUARANTEED_BYTES || copiedLogBytes.get() < maxBytes;
  }

  public void adjustCopiedLogBytes(long difference) {
    copiedLogBytes.addAndGet(difference);
  }

  /**
   * Grants any {@code byteCount} below the limit, so that every message can be sent. The upper half
   * of the budget is granted in order of arrival. It goes only to windows whose {@code
   * pendingBytes} are a small part of what is free, so that peers that have stopped reading cannot
   * take all.
   *
   * @param isResult whether the output takes memory also while it waits. That may fill the lower
   *     half
   */
  synchronized boolean tryAcquireBytes(
      SendWindow window, long pendingBytes, long byteCount, boolean isResult) {
    long windowBytes =
        Math.clamp((maxBytes - encodedBytes) / WINDOW_DIVISOR, GUARANTEED_BYTES, MAX_WINDOW_BYTES);
    if (pendingBytes >= windowBytes && !(isResult && encodedBytes < maxBytes / 2)) {
      cancelWait(window);
      return false;
    }
    boolean isFirst = waitingWindows.isEmpty() || window.equals(waitingWindows.getFirst());
    if (encodedBytes >= (isFirst ? maxBytes : maxBytes / 2)) {
      waitingWindows.add(window);
      return false;
    }
    waitingWindows.remove(window);
    encodedBytes += byteCount;
    return true;
  }

  synchronized void cancelWait(SendWindow window) {
    waitingWindows.remove(window);
  }

  synchronized void releaseBytes(long byteCount) {
    encodedBytes -= byteCount;
  }
}
