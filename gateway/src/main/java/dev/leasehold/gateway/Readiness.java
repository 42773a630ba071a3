package dev.leasehold.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Whether a load balancer should send clients to this gateway. A shard without a leader affects all
 * gateways alike, so only one that reaches no shard for longer than an election is not ready.
 * Thread-safe.
 */
final class Readiness {
  private static final long MAX_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** How long a new gateway that reaches some shards waits for the others. */
  private static final long MAX_START_NANOS = TimeUnit.SECONDS.toNanos(10);

  private boolean hasReachedAnyShard;
  private boolean hasStarted;
  private long firstContactNanos;
  private long lastContactNanos;

  /** Records that the gateway reaches at least one shard. */
  synchronized void recordContact(long nowNanos) {
    if (!hasReachedAnyShard) {
      hasReachedAnyShard = true;
      firstContactNanos = nowNanos;
    }
    lastContactNanos = nowNanos;
  }

  /** Returns whether a gateway that has reached a shard before has lost all of them. */
  synchronized boolean isCutOff(long nowNanos) {
    return hasReachedAnyShard && nowNanos - lastContactNanos >= MAX_OUTAGE_NANOS;
  }

  synchronized boolean hasRecentContact(long nowNanos) {
    return hasReachedAnyShard && !isCutOff(nowNanos);
  }

  synchronized boolean isReady(boolean reachesEveryShard, long nowNanos) {
    if (reachesEveryShard) {
      recordContact(nowNanos);
    }
    hasStarted |=
        reachesEveryShard
            || (hasReachedAnyShard && nowNanos - firstContactNanos >= MAX_START_NANOS);
    return hasStarted && !isCutOff(nowNanos);
  }
}
