package dev.leasehold.store.replication;

import java.util.concurrent.TimeUnit;

/**
 * Paces the snapshot copies to one node. Each chunk is followed by a pause that is as long as
 * reading, sending and syncing it took, so the copies leave half of the slowest resource to the
 * groups' logs. Thread-safe.
 */
public final class SnapshotCopyPacer {
  /** A longer chunk was held up by a paused process or a lost packet, not by a busy resource. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private long pauseEndNanos = System.nanoTime();

  /** Returns the pause before the next chunk of a copy whose last one took {@code chunkNanos}. */
  synchronized long reservePauseNanos(long chunkNanos, long nowNanos) {
    long pauseNanos = Math.max(0, pauseEndNanos - nowNanos) + Math.min(chunkNanos, MAX_PAUSE_NANOS);
    pauseEndNanos = nowNanos + pauseNanos;
    return pauseNanos;
  }
}
