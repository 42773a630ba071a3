package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import org.jspecify.annotations.Nullable;

/**
 * Measures the silence of one registration. Other threads than the sequencer use only {@link
 * #tryRenew}, {@link #recordReport} and the volatile fields.
 *
 * <p>Time counts as silence only while the leader could have answered a renewal.
 */
final class LeaseTimer {
  static final long MIN_TIMEOUT_NANOS = 1_000_000_000L;
  static final long MAX_TIMEOUT_NANOS = 2_000_000_000L;

  /** A longer pause would end the worker's connections for lack of heartbeats. */
  static final long MAX_PAUSE_NANOS = 6_000_000_000L;

  /** A late renewal predicts later ones: it raises the timeout to this multiple of its delay. */
  private static final int TIMEOUT_PER_DELAY = 4;

  /** A raised timeout falls by 1 ms in this many. */
  private static final int TIMEOUT_DECAY_DIVISOR = 30;

  /** The link of the latest renewal in this term. */
  volatile @Nullable ClientLink link;

  /** The executor's load in the latest renewal. */
  volatile int loadPermille;

  /** The silence that the latest renewal announced. */
  private volatile long pauseNanos;

  /** Renewals that wait for a quorum. Their worker sends no further ones meanwhile. */
  int unconfirmedCount;

  // Guarded by this.
  private long renewalNanos;
  private long durationNanos = WorkerMessage.MIN_LEASE_NANOS;
  private long leaseEndNanos;
  private boolean refusesRenewals;
  private boolean hasReport;
  private long reportSendNanos;

  private long checkedRenewalNanos;
  private long silenceNanos;
  private long detachedNanos;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;
  private boolean isExpiring;
  private boolean isEvicted;
  private volatile boolean isAwaitingSocketThread;

  /** Creates a timer for a lease that a previous leader may have granted until {@code endNanos}. */
  LeaseTimer(long nowNanos, long endNanos) {
    renewalNanos = nowNanos;
    checkedRenewalNanos = nowNanos;
    leaseEndNanos = endNanos;
  }

  /** Returns whether the lease now lasts for at least {@code newDurationNanos}. */
  synchronized boolean tryRenew(long nowNanos, long newDurationNanos) {
    if (refusesRenewals) {
      return false;
    }
    renewalNanos = nowNanos;
    durationNanos = newDurationNanos;
    leaseEndNanos = nowNanos + Math.max(leaseEndNanos - nowNanos, newDurationNanos);
    return true;
  }

  /** Ignores a renewal that a later one has overtaken on the worker's other connection. */
  synchronized void recordReport(long sendTimeNanos, int newLoadPermille, long newPauseNanos) {
    if (!hasReport || sendTimeNanos - reportSendNanos >= 0) {
      hasReport = true;
      reportSendNanos = sendTimeNanos;
      loadPermille = newLoadPermille;
      pauseNanos = Math.clamp(newPauseNanos, 0, MAX_PAUSE_NANOS);
    }
  }

  synchronized void refuseRenewals() {
    refusesRenewals = true;
  }

  /** Makes the registration expire as soon as its lease has run out. */
  void evict() {
    refuseRenewals();
    isEvicted = true;
  }

  /** Returns true, once, if the lease has run out. It cannot be renewed afterwards. */
  synchronized boolean tryExpire(long nowNanos) {
    if (isExpiring || nowNanos - leaseEndNanos < 0) {
      return false;
    }
    isExpiring = true;
    refusesRenewals = true;
    return true;
  }

  /** Adds {@code elapsedNanos} in which the sequencer was running. */
  synchronized void advanceTime(long nowNanos, long elapsedNanos, boolean isAttached) {
    detachedNanos = isAttached ? 0 : detachedNanos + elapsedNanos;
    long requiredTimeoutNanos = timeoutNanos - elapsedNanos / TIMEOUT_DECAY_DIVISOR;
    if (renewalNanos != checkedRenewalNanos) {
      long delayNanos =
          renewalNanos - checkedRenewalNanos - durationNanos / WorkerMessage.RENEWALS_PER_LEASE;
      requiredTimeoutNanos = Math.max(requiredTimeoutNanos, TIMEOUT_PER_DELAY * delayNanos);
      checkedRenewalNanos = renewalNanos;
      silenceNanos = Math.min(nowNanos - renewalNanos, elapsedNanos);
    } else if (unconfirmedCount == 0 && !isAwaitingSocketThread) {
      silenceNanos += elapsedNanos;
      ClientLink latestLink = link;
      if (latestLink != null && !latestLink.isClosed() && isLate()) {
        // A renewal may be waiting in a socket whose thread is stalled.
        isAwaitingSocketThread = true;
        latestLink.executeAfterReads(() -> isAwaitingSocketThread = false);
      }
    }
    timeoutNanos = Math.clamp(requiredTimeoutNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  void resetSilence() {
    silenceNanos = 0;
  }

  /** Returns whether the worker has missed a renewal. */
  boolean isLate() {
    return silenceNanos >= getToleratedSilenceNanos() / 2;
  }

  boolean isUnresponsive() {
    return silenceNanos >= getToleratedSilenceNanos();
  }

  private synchronized long getToleratedSilenceNanos() {
    return Math.max(durationNanos, WorkerMessage.TOLERATED_SILENCE_NANOS);
  }

  private synchronized boolean hasLapsed() {
    return silenceNanos >= durationNanos;
  }

  /** Returns whether both links have closed, as they do when a process ends. */
  boolean isDisconnected() {
    return link != null && link.isClosed() && detachedNanos > 0;
  }

  /** Returns whether the expiry is likely enough to prepare for. */
  boolean isSuspect() {
    return isEvicted || isDisconnected() || getSilenceNanos() >= timeoutNanos / 2;
  }

  boolean isOverdue() {
    return isEvicted || (isDisconnected() ? hasLapsed() : getSilenceNanos() >= timeoutNanos);
  }

  boolean isExpiring() {
    return isExpiring;
  }

  /** Returns the silence beyond an announced pause. */
  long getSilenceNanos() {
    return Math.max(0, silenceNanos - pauseNanos);
  }

  long getDetachedNanos() {
    return detachedNanos;
  }
}
