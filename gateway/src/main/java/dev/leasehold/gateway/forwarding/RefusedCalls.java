package dev.leasehold.gateway.forwarding;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;

/**
 * Recognizes the retries of recently refused calls. A call is forgotten {@link #RETENTION_NANOS}
 * after its first refusal, so that its next retry competes with new calls and cannot starve. A hash
 * collision only gives a new call the priority of a retry.
 */
final class RefusedCalls {
  private static final long RETENTION_NANOS = 3_000_000_000L;
  private static final int MAX_CALL_COUNT = 1 << 18;

  /** By the hash of a call's identity, oldest first. */
  private final Int2LongLinkedOpenHashMap refusalTimesNanos = new Int2LongLinkedOpenHashMap();

  boolean isRetry(ForwardedCall call, long nowNanos) {
    while (!refusalTimesNanos.isEmpty()
        && nowNanos - refusalTimesNanos.get(refusalTimesNanos.firstIntKey()) >= RETENTION_NANOS) {
      refusalTimesNanos.removeFirstLong();
    }
    return call.isWrite() && refusalTimesNanos.containsKey(call.identity.hashCode());
  }

  /** Ignores a query, whose retry has another identity. */
  void addCall(ForwardedCall call, long nowNanos) {
    if (call.isWrite() && refusalTimesNanos.size() < MAX_CALL_COUNT) {
      refusalTimesNanos.putIfAbsent(call.identity.hashCode(), nowNanos);
    }
  }

  void clear() {
    refusalTimesNanos.clear();
    refusalTimesNanos.trim();
  }
}
