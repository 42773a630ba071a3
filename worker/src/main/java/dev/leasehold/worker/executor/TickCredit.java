package dev.leasehold.worker.executor;

import dev.leasehold.protocol.shard.TurnInput;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;

/**
 * Limits the ticks and timers whose records one shard has not committed yet. Each begins a chain of
 * messages, and can wait, so they use only the capacity that messages and commands leave.
 *
 * <p>It works like TCP's congestion window with explicit notification. Once per commit, the window
 * shrinks if the shard reports congestion, and otherwise grows if it was used up. It stays near its
 * use, so missed ticks do not all start at once after a fault. See
 * journal/decisions/execution/tick-credit.md.
 */
final class TickCredit {
  private static final double MIN_WINDOW = 2;
  private static final double IDLE_WINDOW = 32;
  private static final double CONGESTION_FACTOR = 0.8;
  private static final double GROWTH_FACTOR = 1.2;
  private static final double UNUSED_FACTOR = 0.98;

  private final CommitDelayProbe delayProbe = new CommitDelayProbe();

  /** The records of each uncommitted batch that count, oldest first. */
  private final IntArrayFIFOQueue sealedCounts = new IntArrayFIFOQueue();

  private int openCount;
  private int uncommittedCount;
  private double window = IDLE_WINDOW;
  private boolean wasExhausted;
  private long restartNanos;
  private long holdNanos;

  /** The current round ends once this many more batches are committed; 0 between rounds. */
  private int roundBatchCount;

  private long roundStartNanos;

  boolean isExhausted() {
    return uncommittedCount >= window;
  }

  /**
   * Leaves the capacity to a failover's work for {@code durationNanos}. The window then grows back
   * in about 20 commits.
   */
  void restartWindow(long nowNanos, long durationNanos) {
    window = MIN_WINDOW;
    restartNanos = nowNanos;
    holdNanos = durationNanos;
  }

  void addRecord(TurnInput input) {
    if (input instanceof TurnInput.Tick || input instanceof TurnInput.None) {
      openCount++;
      uncommittedCount++;
      wasExhausted |= isExhausted();
    }
  }

  void sealBatch(long nowNanos) {
    sealedCounts.enqueue(openCount);
    openCount = 0;
    if (roundBatchCount == 0) {
      roundBatchCount = sealedCounts.size();
      roundStartNanos = nowNanos;
    }
  }

  /** Returns the credit of the oldest uncommitted batch. */
  void commitBatch(boolean isCongested, long nowNanos) {
    uncommittedCount -= sealedCounts.dequeueInt();
    if (roundBatchCount == 0 || --roundBatchCount > 0) {
      return;
    }
    if (isCongested || delayProbe.isDelayedByLoad(nowNanos - roundStartNanos, window, MIN_WINDOW)) {
      window = Math.max(MIN_WINDOW, window * CONGESTION_FACTOR);
    } else if (wasExhausted || window < IDLE_WINDOW) {
      window = window * GROWTH_FACTOR + 1;
    } else {
      window *= UNUSED_FACTOR;
    }
    if (holdNanos > 0 && nowNanos - restartNanos < holdNanos) {
      window = MIN_WINDOW;
    }
    wasExhausted = isExhausted();
  }
}
