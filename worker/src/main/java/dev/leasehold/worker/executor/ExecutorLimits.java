package dev.leasehold.worker.executor;

/**
 * The adjustable limits of an executor.
 *
 * @param idleTimeoutMillis an object without work is released after this time
 * @param maxChainMessageCount see {@link ChainBudget}
 * @param maxQueueDelayMillis a client's call that waited longer is rejected; see {@link
 *     AdmissionControl}
 */
public record ExecutorLimits(
    long idleTimeoutMillis, int maxChainMessageCount, long maxQueueDelayMillis) {
  public static final ExecutorLimits DEFAULT = new ExecutorLimits(30_000, 1_000_000, 5_000);
}
