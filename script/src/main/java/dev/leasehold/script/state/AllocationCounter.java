package dev.leasehold.script.state;

import dev.leasehold.script.HeapGuard;
import java.util.function.LongConsumer;

/** Sums what one load allocates, and consults its {@link HeapGuard} at intervals. */
final class AllocationCounter implements LongConsumer {
  private static final long CHECK_INTERVAL_BYTES = 1 << 20;

  private final HeapGuard guard;
  private long allocatedBytes;
  private long checkedBytes;

  AllocationCounter(HeapGuard guard) {
    this.guard = guard;
  }

  @Override
  public void accept(long byteCount) {
    allocatedBytes += byteCount;
    if (allocatedBytes - checkedBytes > CHECK_INTERVAL_BYTES) {
      checkedBytes = allocatedBytes;
      guard.requireHeap(allocatedBytes, CHECK_INTERVAL_BYTES);
    }
  }
}
