package dev.leasehold.worker.executor;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The objects for which the heap of this process recently had no room. Thread-safe. */
final class DeclinedLoads {
  /** Until then, calls wait for the shard to find a worker with room. */
  private static final long PLACEMENT_TIMEOUT_NANOS = 5_000_000_000L;

  private static final long RETENTION_NANOS = 60_000_000_000L;

  private record Period(long startNanos, long endNanos) {}

  private final Map<String, Period> periods = new ConcurrentHashMap<>();

  /** Forgets the declines of an object that has loaded completely. */
  void clearDeclines(String objectId) {
    periods.remove(objectId);
  }

  /** Returns whether the object has kept coming back for {@link #PLACEMENT_TIMEOUT_NANOS}. */
  synchronized boolean recordDecline(String objectId, long nowNanos) {
    periods.values().removeIf(period -> nowNanos - period.endNanos() > RETENTION_NANOS);
    Period period =
        periods.merge(
            objectId,
            new Period(nowNanos, nowNanos),
            (previous, _) -> new Period(previous.startNanos(), nowNanos));
    return nowNanos - period.startNanos() >= PLACEMENT_TIMEOUT_NANOS;
  }
}
