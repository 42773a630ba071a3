package dev.leasehold.transport;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Limits the memory of a node's input, from a frame's header until its commit. Connections stop
 * reading while the limit is reached. Large frames have a limit of their own, so that one does not
 * stop all others. Thread-safe.
 *
 * <p>Only bytes whose release needs no further input may count.
 */
public final class InputBudget {
  private static final int LARGE_FRAME_BYTES = 2 << 20;
  private static final int SIZE_CLASS_COUNT = 2;

  private final long maxBytes;
  private final AtomicLongArray usedBytes = new AtomicLongArray(SIZE_CLASS_COUNT);

  /** Each size class may exceed {@code maxBytes} by one frame, so that every frame can be read. */
  public InputBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public static InputBudget createUnlimited() {
    return new InputBudget(Long.MAX_VALUE);
  }

  /** Counts an item that is in memory already. */
  public void addBytes(long byteCount) {
    usedBytes.addAndGet(getSizeClass(byteCount), byteCount);
  }

  /** {@code byteCount} must be that of one counted item. */
  public void releaseBytes(long byteCount) {
    usedBytes.addAndGet(getSizeClass(byteCount), -byteCount);
  }

  /** Counts a frame of {@code byteCount} bytes, unless it must wait. */
  public boolean tryAcquireBytes(long byteCount) {
    int sizeClass = getSizeClass(byteCount);
    for (long used = usedBytes.get(sizeClass); used < maxBytes; used = usedBytes.get(sizeClass)) {
      if (usedBytes.compareAndSet(sizeClass, used, used + byteCount)) {
        return true;
      }
    }
    return false;
  }

  public Account createAccount() {
    return new Account();
  }

  private static int getSizeClass(long byteCount) {
    return byteCount < LARGE_FRAME_BYTES ? 0 : 1;
  }

  /** Items that can be released together. It belongs to one loop. */
  public final class Account {
    private final long[] heldBytes = new long[SIZE_CLASS_COUNT];
    private boolean isClosed;

    public void addBytes(long byteCount) {
      adjustBytes(getSizeClass(byteCount), byteCount);
    }

    public void releaseBytes(long byteCount) {
      adjustBytes(getSizeClass(byteCount), -byteCount);
    }

    /** Releases all items, and ignores later ones. */
    public void close() {
      for (int sizeClass = 0; sizeClass < SIZE_CLASS_COUNT; sizeClass++) {
        adjustBytes(sizeClass, -heldBytes[sizeClass]);
      }
      isClosed = true;
    }

    private void adjustBytes(int sizeClass, long difference) {
      if (!isClosed) {
        heldBytes[sizeClass] += difference;
        usedBytes.addAndGet(sizeClass, difference);
      }
    }
  }
}
