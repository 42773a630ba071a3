package dev.leasehold.benchmark.store;

/**
 * What each synthetic registration does.
 *
 * @param maxUncommittedBatchCount no turn runs while this many batches are unacknowledged
 * @param maxOpenCallCount ticks run while fewer of the registration's calls await their responses
 * @param consumesMessages if false, deliveries accumulate
 */
record Load(
    int recordsPerBatch,
    int maxUncommittedBatchCount,
    int maxOpenCallCount,
    boolean consumesMessages) {
  static final Load NONE = new Load(1, 0, 0, false);
}
