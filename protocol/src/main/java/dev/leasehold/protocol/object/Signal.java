package dev.leasehold.protocol.object;

/**
 * An unlogged input of an object with volatile state. It runs at most once, and has no response.
 *
 * @param arguments UTF-8 JSON
 * @param caller the value of {@code ctx.caller}
 * @param isFromPlayer whether {@code playerAccess} applies
 */
public record Signal(String name, byte[] arguments, String caller, boolean isFromPlayer) {
  public static final int MAX_ARGUMENT_BYTES = 64 << 10;

  /** A signal and its target. */
  public record Addressed(String objectId, Signal signal) {}

  /** Returns the approximate memory that the signal takes in a queue. */
  public int estimateHeapBytes() {
    return 192 + arguments.length + caller.length();
  }
}
