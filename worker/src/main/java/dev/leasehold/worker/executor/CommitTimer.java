package dev.leasehold.worker.executor;

import dev.leasehold.protocol.TokenBucket;

/**
 * Gives the {@link TurnHistory} the commit times of one shard's batches.
 *
 * <p>A shard acknowledges batches with its next deliveries. That is prompt while calls are
 * frequent, so an immediate acknowledgement is requested only while they are rare, and a busy shard
 * has no extra work.
 */
final class CommitTimer {
  private static final int BURST_BATCH_COUNT = 64;
  private static final long RARE_BATCH_INTERVAL_NANOS = 10_000_000;

  private final TurnHistory history;
  private final TurnClock clock;
  private final int shardId;
  private final TokenBucket batchRate;
  private long cursor;
  private boolean hasUnsentTurn;

  CommitTimer(TurnHistory history, TurnClock clock, int shardId) {
    this.history = history;
    this.clock = clock;
    this.shardId = shardId;
    batchRate = new TokenBucket(BURST_BATCH_COUNT, RARE_BATCH_INTERVAL_NANOS, clock.getNanoTime());
  }

  /** Records the turn that has just ended; {@code batchNumber} is 0 if it has no record. */
  void addTurn(String objectId, long startNanos, long batchNumber) {
    history.endTurn(objectId, startNanos, clock.getNanoTime(), shardId, batchNumber);
    hasUnsentTurn |= batchNumber != 0;
  }

  /** Counts the batch that is being sent, and returns whether to request its acknowledgement. */
  boolean countSentBatch() {
    if (!hasUnsentTurn) {
      return false;
    }
    hasUnsentTurn = false;
    long waitNanos = batchRate.getWaitNanos(clock.getNanoTime());
    // Frequent batches keep the bucket in a bounded debt.
    if (waitNanos < 4 * RARE_BATCH_INTERVAL_NANOS) {
      batchRate.consumeTokens(1, clock.getNanoTime());
    }
    return waitNanos == 0;
  }

  void markCommitted(long batchNumber) {
    cursor = history.markCommitted(cursor, shardId, batchNumber, clock.getNanoTime());
  }

  void abandonCommits() {
    history.abandonCommits(shardId);
  }
}
