package dev.leasehold.gateway.forwarding;

/** Bounds the memory of one loop's unanswered calls, resends included. */
final class CallBudget {
  private static final int MAX_CALLS = 200_000;
  private static final long MAX_BYTES = 128L << 20;

  /** An object with more than this part of the calls can use only the first half of the budget. */
  private static final int CONGESTED_SHARE_DIVISOR = 64;

  private int callCount;
  private long byteCount;

  int getCallCount() {
    return callCount;
  }

  /** Returns whether an object with {@code objectCallCount} unanswered calls may get another. */
  boolean hasCapacity(int objectCallCount) {
    int divisor = objectCallCount > callCount / CONGESTED_SHARE_DIVISOR ? 2 : 1;
    return callCount < MAX_CALLS / divisor && byteCount < MAX_BYTES / divisor;
  }

  /** Resends add no work, so they get only the half that is not reserved for other objects. */
  boolean hasCapacityForResend() {
    return hasCapacity(Integer.MAX_VALUE);
  }

  void addCall(ForwardedCall call) {
    callCount++;
    byteCount += call.getArgumentBytes();
  }

  void removeCall(ForwardedCall call) {
    callCount--;
    byteCount -= call.getArgumentBytes();
  }
}
