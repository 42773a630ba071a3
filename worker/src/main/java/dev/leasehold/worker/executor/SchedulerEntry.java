package dev.leasehold.worker.executor;

/**
 * An activation's position in the {@link Scheduler}'s queues and its {@link TimerWheel}. It is the
 * superclass and not a field of {@link Activation}, so that scheduling costs no further cache miss.
 */
abstract sealed class SchedulerEntry permits Activation {
  // All four begin as true, which keeps the entry out of the queues until its log is ready.
  private boolean isInInputQueue = true;
  private boolean isInCommandQueue = true;
  private boolean isInWakeQueue = true;

  private boolean isInResumeQueue = true;
  private long wokenAtNanos;
  private long wakeUptimeMillis = TimerWheel.NEVER;

  /** Returns false if the entry is in the input queue already. */
  final boolean enterInputQueue() {
    boolean isNew = !isInInputQueue;
    isInInputQueue = true;
    return isNew;
  }

  final void leaveInputQueue() {
    isInInputQueue = false;
  }

  /** Returns false if the entry is in the command queue already. */
  final boolean enterCommandQueue() {
    boolean isNew = !isInCommandQueue;
    isInCommandQueue = true;
    return isNew;
  }

  final void leaveCommandQueue() {
    isInCommandQueue = false;
  }

  /** Returns false if the entry is in the wake queue already. */
  final boolean enterWakeQueue(long nowNanos) {
    if (isInWakeQueue) {
      return false;
    }
    isInWakeQueue = true;
    wokenAtNanos = nowNanos;
    return true;
  }

  final void leaveWakeQueue() {
    isInWakeQueue = false;
  }

  /** Returns false if the entry is in the resume queue already. */
  final boolean enterResumeQueue() {
    boolean isNew = !isInResumeQueue;
    isInResumeQueue = true;
    return isNew;
  }

  final void leaveResumeQueue() {
    isInResumeQueue = false;
  }

  final boolean isQueued() {
    return isInInputQueue || isInCommandQueue || isInWakeQueue || isInResumeQueue;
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
