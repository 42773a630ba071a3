package dev.leasehold.script;

/** The stored form of a new state exceeds {@link StoreConstraints#getMaxTurnBytes}. */
public final class StateTooLargeException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public StateTooLargeException(long byteCount, long maxBytes) {
    super(
        "The stored form of the state has %d bytes; the store nodes' heaps allow %d"
            .formatted(byteCount, maxBytes));
  }
}
