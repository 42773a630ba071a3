package dev.leasehold.worker.executor;

import dev.leasehold.transport.EventLoop;
import dev.leasehold.worker.lease.ClusterClock;

/** The loop's clocks, read once for each turn. */
final class TurnClock {
  static final long NANOS_PER_MILLI = 1_000_000;

  private final EventLoop loop;
  private final ClusterClock clusterClock;
  private final long originNanos;
  private long nanoTime;
  private long wallTimeMillis;

  TurnClock(EventLoop loop, ClusterClock clusterClock) {
    this.clusterClock = clusterClock;
    this.loop = loop;
    originNanos = loop.getNanoTime();
    refresh();
  }

  void refresh() {
    nanoTime = loop.getNanoTime();
    wallTimeMillis = clusterClock.correctTime(loop.getTimeMillis(), nanoTime);
  }

  long getNanoTime() {
    return nanoTime;
  }

  /** Returns the time since {@link #refresh}. */
  long measureElapsedNanos() {
    return loop.getNanoTime() - nanoTime;
  }

  /** Returns the monotonic time since the executor started. */
  long getUptimeMillis() {
    return (nanoTime - originNanos) / NANOS_PER_MILLI;
  }

  long getWallTimeMillis() {
    return wallTimeMillis;
  }
}
