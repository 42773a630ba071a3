package dev.leasehold.worker.executor;

/** Visits to activations that wait for the executor's thread. */
interface Work {
  boolean isPending();

  /**
   * Runs the next item, and returns its cost in nanoseconds. Returns 0 if none is pending: the
   * renewal of a lease, on another thread, can change that directly after {@link #isPending}.
   */
  long runNext();
}
