package dev.leasehold.protocol.object;

/**
 * An unlogged input of an object with volatile state. It runs at most once, and has no response.
 *
 * @param arguments UTF-8 JSON
 * @param caller the value of {@code ctx.caller}
 * @param isFromPlayer whether {@code playerAccess} applies
 * @param number rises with each signal of an object to others; 0 for any other signal
 * @param previousNumber that of a signal on another route that must run first, or 0
 */
public record Signal(
    String name,
    byte[] arguments,
    String caller,
    boolean isFromPlayer,
    long number,
    long previousNumber) {
  public static final int MAX_ARGUMENT_BYTES = 64 << 10;

  public Signal(String name, byte[] arguments, String caller, boolean isFromPlayer) {
    this(name, arguments, caller, isFromPlayer, 0, 0);
  }

  public Signal withNumbers(long newNumber, long newPreviousNumber) {
    return new Signal(name, arguments, caller, isFromPlayer, newNumber, newPreviousNumber);
  }

  /** A signal and its target. */
  public record Addressed(String objectId, Signal signal) {}

  /** Returns the approximate memory that the signal takes in a queue. */
  public int estimateHeapBytes() {
    return 192 + arguments.length + caller.length();
  }
}
