package dev.leasehold.store.replication;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica writes a checkpoint, and whether it also becomes a snapshot that truncates
 * the log.
 */
final class CheckpointSchedule {
  private static final long BUSY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long BUSY_LOG_BYTES = 256 << 10;
  private static final long IDLE_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  /**
   * The least current peer. Truncating the log that it needs forces it to copy a snapshot, and
   * under load the log after that snapshot would be gone by the time it has loaded it.
   */
  enum PeerState {
    CURRENT(0),
    UNREACHABLE(4),
    CATCHING_UP(11);

    /** The log that is kept for the peer, in multiples of the usual growth. */
    private final int retentionFactor;

    PeerState(int retentionFactor) {
      this.retentionFactor = retentionFactor;
    }
  }

  private final long checkpointLogBytes;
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

  CheckpointSchedule(long checkpointLogBytes, long nowNanos) {
    this.checkpointLogBytes = checkpointLogBytes;
    startInterval(0, nowNanos);
  }

  private void startInterval(long appliedBytes, long nowNanos) {
    checkpointBytes = appliedBytes;
    checkpointNanos = nowNanos;
    intervalFraction = ThreadLocalRandom.current().nextDouble(0.6, 1);
  }

  /** Returns whether a whole interval of log has followed the start of the latest checkpoint. */
  boolean isOverdue(long appliedBytes) {
    return appliedBytes - checkpointBytes >= checkpointLogBytes;
  }

  /** Returns the action that is due, and assumes that the caller takes it. */
  Action takeDueAction(long appliedBytes, long nowNanos, PeerState peerState) {
    long newBytes = appliedBytes - checkpointBytes;
    long intervalNanos = newBytes >= BUSY_LOG_BYTES ? BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS;
    if (newBytes == 0
        || (newBytes < checkpointLogBytes * intervalFraction
            && nowNanos - checkpointNanos < intervalNanos * intervalFraction)) {
      return Action.NONE;
    }
    startInterval(appliedBytes, nowNanos);
    if (appliedBytes - snapshotBytes < peerState.retentionFactor * checkpointLogBytes) {
      return Action.CHECKPOINT;
    }
    snapshotBytes = appliedBytes;
    return Action.SNAPSHOT;
  }
}
