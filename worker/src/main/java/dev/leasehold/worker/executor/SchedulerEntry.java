package dev.leasehold.worker.executor;

/**
 * An activation's position in the {@link Scheduler}'s queues and its {@link TimerWheel}. It is a
 * superclass and not a field of {@link Activation}, so that scheduling costs no further cache miss.
 */
abstract sealed class SchedulerEntry permits ResourceUsage {
  /**
   * A bit for each {@link RunQueue.Kind}. All are set until the log is ready, which keeps the entry
   * out of the queues.
   */
  private byte queueBits = -1;

  private long wokenAtNanos;
  private long wakeUptimeMillis = TimerWheel.NEVER;

  final void allowQueueing() {
    queueBits = 0;
  }

  /** Returns false if the entry is in such a queue already. */
  final boolean enterQueue(RunQueue.Kind kind) {
    byte previousBits = queueBits;
    queueBits = (byte) (queueBits | getBit(kind));
    return queueBits != previousBits;
  }

  final void leaveQueue(RunQueue.Kind kind) {
    queueBits = (byte) (queueBits & ~getBit(kind));
  }

  final boolean isQueued() {
    return queueBits != 0;
  }

  @SuppressWarnings("EnumOrdinal") // The bits are never stored.
  private static int getBit(RunQueue.Kind kind) {
    return 1 << kind.ordinal();
  }

  final void setWokenAtNanos(long nowNanos) {
    wokenAtNanos = nowNanos;
  }

  final long getWokenAtNanos() {
    return wokenAtNanos;
  }

  final long getWakeUptimeMillis() {
    return wakeUptimeMillis;
  }

  /** Returns false if a wake-up at or before {@code uptimeMillis} is planned already. */
  final boolean planWakeUp(long uptimeMillis) {
    if (uptimeMillis >= wakeUptimeMillis) {
      return false;
    }
    wakeUptimeMillis = uptimeMillis;
    return true;
  }

  /** Returns false if an earlier wake-up has replaced the one at {@code uptimeMillis}. */
  final boolean consumeWakeUp(long uptimeMillis) {
    if (uptimeMillis != wakeUptimeMillis) {
      return false;
    }
    wakeUptimeMillis = TimerWheel.NEVER;
    return true;
  }
}
