package dev.leasehold.worker.lease;

import dev.leasehold.protocol.shard.WorkerMessage;

/**
 * The lease of one registration or gateway link. The lease loop extends it, and any thread may read
 * it.
 */
public final class RegistrationLease {
  /** Twice the CPU time after which the longest turn, a migration, is ended by force. */
  private static final long MAX_STALL_NANOS = 45_000_000_000L;

  private final int shardId;
  private final long registrationId;
  private final Runnable onRenewed;
  private volatile long deadlineNanos;
  private volatile int loadPermille;
  private volatile boolean isConfirmed;
  private volatile long progressNanos;

  /** The renewals sent on the current link since the last reply. Only the lease loop uses it. */
  int unansweredRenewalCount;

  /**
   * Creates a lease that is invalid until its first renewal. {@code onRenewed} runs on the lease
   * loop.
   */
  public RegistrationLease(int shardId, long registrationId, long nowNanos, Runnable onRenewed) {
    this.shardId = shardId;
    this.registrationId = registrationId;
    this.deadlineNanos = nowNanos;
    this.progressNanos = nowNanos;
    this.onRenewed = onRenewed;
  }

  public boolean isValid(long nowNanos) {
    return nowNanos - deadlineNanos < 0;
  }

  /** Returns whether the lease is valid, or has lapsed for less than {@code toleranceNanos}. */
  public boolean wasValidWithin(long toleranceNanos, long nowNanos) {
    return isConfirmed && isValid(nowNanos - toleranceNanos);
  }

  public long getRegistrationId() {
    return registrationId;
  }

  /** Sets the executor's load, which the next renewal reports. */
  public void setLoadPermille(int loadPermille) {
    this.loadPermille = loadPermille;
  }

  /** Records that the executor's loop is running tasks. */
  public void recordProgress(long nowNanos) {
    progressNanos = nowNanos;
  }

  boolean isExecutorStalled(long nowNanos) {
    return registrationId != WorkerMessage.LINK_LEASE_ID
        && nowNanos - progressNanos > MAX_STALL_NANOS;
  }

  int getShardId() {
    return shardId;
  }

  public int getLoadPermille() {
    return loadPermille;
  }

  boolean isExtendedBy(long newDeadlineNanos) {
    return newDeadlineNanos - deadlineNanos > 0;
  }

  void extendDeadline(long newDeadlineNanos) {
    if (isExtendedBy(newDeadlineNanos)) {
      deadlineNanos = newDeadlineNanos;
      isConfirmed = true;
      onRenewed.run();
    }
  }

  void expireAt(long nowNanos) {
    isConfirmed = false;
    deadlineNanos = nowNanos;
  }
}
