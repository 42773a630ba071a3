package dev.leasehold.script;

/** Ends the decoding of a log, with a {@link FullHeapException}, before it exhausts the heap. */
@FunctionalInterface
public interface HeapGuard {
  HeapGuard NONE = (_, _) -> {};

  /** The log is valid, but the instance that was decoding it is unusable. */
  final class FullHeapException extends RuntimeException {
    private static final long serialVersionUID = 1L;
  }

  /**
   * Callable from any thread.
   *
   * @param allocatedBytes an estimate of what the decoding has allocated so far
   * @param neededBytes what it allocates next
   */
  void requireHeap(long allocatedBytes, long neededBytes);
}
