package dev.leasehold.store.replication;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides when a replica writes a checkpoint, and whether it also becomes a snapshot that truncates
 * the log.
 */
final class CheckpointSchedule {
  private static final long BUSY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long BUSY_LOG_BYTES = 256 << 10;
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The most log that is kept for a peer, in multiples of the growth between checkpoints. */
  static final int MAX_RETAINED_INTERVALS = 11;

  /** What a snapshot's truncation of the log would mean now. */
  enum Truncation {
    ALLOWED,
    /** See {@link LogRetention}. */
    HARMS_PEER,
    /** The log exceeds {@link #computeMaxLogBytes}. */
    URGENT
  }

  private final LongSupplier checkpointLogBytes;
  private long checkpointBytes;
  private long snapshotBytes;
  private long checkpointNanos;

  /** Shortens each interval at random, so that replicas do not all write at the same time. */
  private double intervalFraction = 1;

  enum Action {
    NONE,
    CHECKPOINT,
    SNAPSHOT
  }

  CheckpointSchedule(LongSupplier checkpointLogBytes, long nowNanos) {
    this.checkpointLogBytes = checkpointLogBytes;
    startInterval(0, nowNanos);
  }

  /**
   * Returns the size at which the log must be truncated. The next snapshot and the log that is
   * written meanwhile can each take as much again, and a compaction can rewrite all of the current
   * snapshot. If there is no room for that, a lower bound keeps snapshots from being written
   * continuously.
   */
  static long computeMaxLogBytes(long freeDiskBytes, long snapshotFileBytes) {
    return Math.max(freeDiskBytes - snapshotFileBytes, freeDiskBytes / 4) / 3;
  }

  private void startInterval(long appliedBytes, long nowNanos) {
    checkpointBytes = appliedBytes;
    checkpointNanos = nowNanos;
    intervalFraction = ThreadLocalRandom.current().nextDouble(0.6, 1);
  }

  /** Returns whether a whole interval of log has followed the start of the latest checkpoint. */
  boolean isOverdue(long appliedBytes) {
    return appliedBytes - checkpointBytes >= checkpointLogBytes.getAsLong();
  }

  /** Returns the action that is due, and assumes that the caller takes it. */
  Action takeDueAction(long appliedBytes, long nowNanos, Truncation truncation) {
    long newBytes = appliedBytes - checkpointBytes;
    long intervalNanos = newBytes >= BUSY_LOG_BYTES ? BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS;
    boolean isWithheld =
        truncation == Truncation.HARMS_PEER
            && (appliedBytes - snapshotBytes) / MAX_RETAINED_INTERVALS
                < checkpointLogBytes.getAsLong();
    boolean wasWithheld = checkpointBytes > snapshotBytes;
    boolean hasIntervalEnded =
        newBytes >= checkpointLogBytes.getAsLong() * intervalFraction
            || (newBytes > 0 && nowNanos - checkpointNanos >= intervalNanos * intervalFraction)
            || (truncation == Truncation.URGENT && newBytes >= BUSY_LOG_BYTES);
    if (!hasIntervalEnded && (isWithheld || !wasWithheld)) {
      return Action.NONE;
    }
    startInterval(appliedBytes, nowNanos);
    if (isWithheld) {
      return Action.CHECKPOINT;
    }
    snapshotBytes = appliedBytes;
    return Action.SNAPSHOT;
  }
}
