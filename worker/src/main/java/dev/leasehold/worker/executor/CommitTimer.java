package dev.leasehold.worker.executor;

/** Gives the {@link TurnHistory} the commit times of one shard's batches. */
final class CommitTimer {

  private final TurnHistory history;
  private final TurnClock clock;
  private final int shardId;

  private long cursor;

  CommitTimer(TurnHistory history, TurnClock clock, int shardId) {
    this.history = history;
    this.clock = clock;
    this.shardId = shardId;
  }

  /** Records the turn that has just ended; {@code batchNumber} is 0 if it has no record. */
  void addTurn(String objectId, long startNanos, long batchNumber) {
    history.endTurn(objectId, startNanos, clock.getNanoTime(), shardId, batchNumber);
  }

  void markCommitted(long batchNumber) {
    cursor = history.markCommitted(cursor, shardId, batchNumber, clock.getNanoTime());
  }

  void abandonCommits() {
    history.abandonCommits(shardId);
  }
}
