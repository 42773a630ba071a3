package dev.leasehold.worker.executor;

import dev.leasehold.transport.EventLoop;

/** The loop's clocks, read once for each turn. */
final class TurnClock {
  static final long NANOS_PER_MILLI = 1_000_000;

  private final EventLoop loop;
  private final long originNanos;
  private long nanoTime;
  private long wallTimeMillis;

  TurnClock(EventLoop loop) {
    this.loop = loop;
    originNanos = loop.getNanoTime();
    refresh();
  }

  void refresh() {
    nanoTime = loop.getNanoTime();
    wallTimeMillis = loop.getTimeMillis();
  }

  long getNanoTime() {
    return nanoTime;
  }

  /** Returns the monotonic time since the executor started. */
  long getUptimeMillis() {
    return (nanoTime - originNanos) / NANOS_PER_MILLI;
  }

  long getWallTimeMillis() {
    return wallTimeMillis;
  }
}
