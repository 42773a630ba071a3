package dev.leasehold.gateway.forwarding;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/** Bounds the memory of one loop's unanswered calls, resends included. */
final class CallBudget {
  private static final int MAX_CALLS = 200_000;
  private static final long MAX_BYTES = 128L << 20;

  /** {@link #MAX_CALLS} alone bounds calls with arguments up to this size. */
  private static final int MAX_UNCOUNTED_BYTES = 256;

  /** An object with more than this part of the calls can use only the first half of them. */
  private static final int CONGESTED_SHARE_DIVISOR = 64;

  private final Object2LongOpenHashMap<String> bytesByObject = new Object2LongOpenHashMap<>();
  private int callCount;
  private long byteCount;

  int getCallCount() {
    return callCount;
  }

  /**
   * Returns whether an object with {@code objectCallCount} unanswered calls may get {@code call}.
   */
  boolean hasCapacity(ForwardedCall call, int objectCallCount) {
    int divisor = objectCallCount > callCount / CONGESTED_SHARE_DIVISOR ? 2 : 1;
    // An object gets no more bytes than are still free.
    return callCount < MAX_CALLS / divisor
        && (!isCounted(call)
            || bytesByObject.getLong(call.identity.objectId()) < MAX_BYTES - byteCount);
  }

  /** Resends add no work, so they get only the half that is not reserved for other objects. */
  boolean hasCapacityForResend(ForwardedCall call) {
    return hasCapacity(call, Integer.MAX_VALUE) && (!isCounted(call) || byteCount < MAX_BYTES / 2);
  }

  void addCall(ForwardedCall call) {
    callCount++;
    addBytes(call, call.getArgumentBytes());
  }

  void removeCall(ForwardedCall call) {
    callCount--;
    addBytes(call, -call.getArgumentBytes());
  }

  private void addBytes(ForwardedCall call, int addedBytes) {
    if (isCounted(call)) {
      byteCount += addedBytes;
      if (bytesByObject.addTo(call.identity.objectId(), addedBytes) == -addedBytes) {
        bytesByObject.removeLong(call.identity.objectId());
      }
    }
  }

  private static boolean isCounted(ForwardedCall call) {
    return call.getArgumentBytes() > MAX_UNCOUNTED_BYTES;
  }
}
