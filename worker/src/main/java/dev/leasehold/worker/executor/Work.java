package dev.leasehold.worker.executor;

/** Visits to activations that wait for the executor's thread. */
interface Work {
  boolean isPending();

  /** Makes one visit, and returns its cost in nanoseconds. Requires {@link #isPending}. */
  long runNext();
}
