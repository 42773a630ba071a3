package dev.leasehold.protocol.control;

/** One call in 256, chosen by its ID, so that all nodes agree on the sample without a message. */
public final class TraceSample {
  private TraceSample() {}

  /** Returns the 64-bit FNV-1a hash of a normalized call ID. */
  public static long hashCallId(String callId) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < callId.length(); index++) {
      hash = (hash ^ callId.charAt(index)) * 0x100000001b3L;
    }
    return hash;
  }

  public static boolean containsHash(long callHash) {
    // FNV's highest bits hardly depend on the last characters, so they are mixed first.
    return (callHash * 0x9E3779B97F4A7C15L) >>> 56 == 0;
  }
}
