package dev.leasehold.worker.executor;

import java.util.function.BooleanSupplier;

/**
 * Limits the log entries of an object's suspended handlers, which no snapshot can drop, to {@link
 * ExecutorLimits#maxRetainedLogBytes} beside those of the oldest.
 *
 * <p>While the handler may be waiting for an unreachable shard, the object holds back its work, so
 * that an outage does not fail the handler. The wait ends with the outage, so it cannot deadlock.
 */
final class RetainedLogLimit {
  /** How often an object that holds back its work checks whether the outage has ended. */
  static final long OUTAGE_POLL_INTERVAL_MILLIS = 100;

  /**
   * The inputs that were held back run before the delayed responses arrive, so the limit doubles.
   */
  private static final long OUTAGE_GRACE_NANOS = 60_000_000_000L;

  private final long maxBytes;
  private final TurnClock clock;
  private final BooleanSupplier areAllShardsReachable;

  RetainedLogLimit(long maxBytes, TurnClock clock, BooleanSupplier areAllShardsReachable) {
    this.maxBytes = maxBytes;
    this.clock = clock;
    this.areAllShardsReachable = areAllShardsReachable;
  }

  /** Continues the grace period of the previous owner of a newly loaded {@code activation}. */
  void restoreGracePeriod(Activation activation) {
    if (activation.hasSuspendedHandlers()
        && activation.getScript().getRetainedLogBytes() > maxBytes) {
      activation.extendOutageGrace(clock.getNanoTime() + OUTAGE_GRACE_NANOS);
    }
  }

  /** Returns false if {@link #checkExceeded} would change nothing and return false. */
  boolean needsCheck(Activation activation) {
    // The upper bound needs no read of the oldest handler, which is rarely in a cache.
    return activation.isAwaitingShard()
        || (activation.getScript().getHandlerLogBytes() > maxBytes / 2
            && activation.getScript().getRetainedLogBytes() > maxBytes / 2);
  }

  /** Begins or ends the wait for a shard, and returns whether the oldest handler must fail. */
  boolean checkExceeded(Activation activation) {
    if (!needsCheck(activation)) {
      return false;
    }
    long retainedBytes = activation.getScript().getRetainedLogBytes();
    long nowNanos = clock.getNanoTime();
    if (retainedBytes > maxBytes / 2 && !areAllShardsReachable.getAsBoolean()) {
      activation.beginShardWait();
      activation.extendOutageGrace(nowNanos + OUTAGE_GRACE_NANOS);
    } else if (activation.isAwaitingShard()) {
      activation.endShardWait(nowNanos);
    }
    return retainedBytes > maxBytes * (activation.isInOutageGrace(nowNanos) ? 2 : 1);
  }
}
