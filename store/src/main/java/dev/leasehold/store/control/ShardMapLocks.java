package dev.leasehold.store.control;

import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ShardPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets changes of the shard map take turns with the operations that span shards: cuts, imports,
 * searches and listings. Any number of those hold the lock together. A new one waits until the open
 * change has ended or is suspended, and for a short time also for one that is due, so that neither
 * side starves.
 *
 * <p>Locks are in the leader's memory only. A new leader therefore starts no change until their
 * holders have had the time to renew them.
 */
final class ShardMapLocks {
  /** Holders renew once a second. */
  static final long RENEWAL_GRACE_NANOS = 2_500_000_000L;

  /** An operation that has held its lock this long, such as an import, may hold it much longer. */
  static final long MAX_YIELD_NANOS = 2_000_000_000L;

  private static final long MAX_DURATION_MILLIS = 60_000;

  private record Lock(ControlRequest.LockShardMap request, long startNanos, long expiryNanos) {}

  private record Waiter(Lock lock, Runnable onGranted) {}

  private final LongSupplier nanoClock;
  private final long startNanos;
  private final Map<Long, Lock> locks = new LinkedHashMap<>();
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private boolean isChangeOpen;
  private boolean isSuspended;

  /** When {@link #tryBeginChange} last failed for a lock. */
  private long refusalNanos;

  ShardMapLocks(LongSupplier nanoClock, boolean isChangeOpen) {
    this.nanoClock = nanoClock;
    this.isChangeOpen = isChangeOpen;
    startNanos = nanoClock.getAsLong();
    refusalNanos = startNanos - MAX_YIELD_NANOS;
  }

  /** A repeated request renews the lock, or replaces the one that waits. */
  void requestLock(ControlRequest.LockShardMap request, Runnable onGranted) {
    long nowNanos = nanoClock.getAsLong();
    Lock held = locks.get(request.lockId());
    long durationNanos =
        TimeUnit.MILLISECONDS.toNanos(Math.min(request.durationMillis(), MAX_DURATION_MILLIS));
    waiters.put(
        request.lockId(),
        new Waiter(
            new Lock(
                request, held == null ? nowNanos : held.startNanos(), nowNanos + durationNanos),
            onGranted));
    grantLocks();
  }

  void releaseLock(long lockId) {
    locks.remove(lockId);
    waiters.remove(lockId);
  }

  /** Returns whether an operation waits for the open change to be suspended. */
  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Returns whether an operation waits for the open move to end. */
  boolean needsAbort() {
    return waiters.values().stream()
        .anyMatch(waiter -> waiter.lock().request().mode() == ControlRequest.LockMode.END_MOVES);
  }

  /**
   * Begins a change that cannot wait. Current holders learn of it when they release their locks.
   */
  void forceChange() {
    isChangeOpen = true;
    isSuspended = false;
  }

  /** Begins or resumes {@code step} and returns null, or returns what it has to wait for. */
  @Nullable String tryBeginChange(ShardPlan.Step step) {
    grantLocks();
    if (nanoClock.getAsLong() - startNanos < RENEWAL_GRACE_NANOS) {
      return "the operations that began under the previous control leader";
    }
    for (Lock lock : locks.values()) {
      if (lock.request().mode() != ControlRequest.LockMode.KEEP_SHARDS) {
        refusalNanos = nanoClock.getAsLong();
        return lock.request().holder();
      }
      if (step instanceof ShardPlan.RemoveShard) {
        return lock.request().holder();
      }
    }
    forceChange();
    return null;
  }

  /** Grants every waiting lock, because all shards have the same map and no range is moving. */
  void endChange() {
    isChangeOpen = false;
    suspendChange();
  }

  /** Grants the waiting locks that allow for a suspended move. */
  void suspendChange() {
    isSuspended = true;
    refusalNanos = nanoClock.getAsLong() - MAX_YIELD_NANOS;
    grantLocks();
  }

  /** Expires locks, and grants those whose turn has come. Call it several times a second. */
  void grantLocks() {
    long nowNanos = nanoClock.getAsLong();
    locks.values().removeIf(lock -> nowNanos - lock.expiryNanos() >= 0);
    waiters.values().removeIf(waiter -> nowNanos - waiter.lock().expiryNanos() >= 0);
    // Yielding would not let the change begin, and the long operation may itself be the one that
    // waits.
    boolean isChangeNext =
        nowNanos - refusalNanos < MAX_YIELD_NANOS
            && locks.values().stream()
                .noneMatch(
                    lock ->
                        lock.request().mode() != ControlRequest.LockMode.KEEP_SHARDS
                            && nowNanos - lock.startNanos() >= MAX_YIELD_NANOS);
    for (Waiter waiter : List.copyOf(waiters.values())) {
      ControlRequest.LockShardMap request = waiter.lock().request();
      boolean mustYield = isChangeNext && !locks.containsKey(request.lockId());
      boolean isGranted =
          switch (request.mode()) {
            case KEEP_SHARDS -> true;
            case SUSPEND_MOVES -> (!isChangeOpen || isSuspended) && !mustYield;
            case END_MOVES -> !isChangeOpen && !mustYield;
          };
      if (isGranted) {
        waiters.remove(request.lockId());
        locks.put(request.lockId(), waiter.lock());
        waiter.onGranted().run();
      }
    }
  }
}
