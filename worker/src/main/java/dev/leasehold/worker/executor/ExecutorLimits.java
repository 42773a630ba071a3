package dev.leasehold.worker.executor;

/**
 * The adjustable limits of an executor.
 *
 * @param idleTimeoutMillis an object without work is released after this time
 * @param maxChainMessageCount see {@link ChainBudget}
 * @param maxQueueDelayMillis a client's call that waited longer is rejected; see {@link
 *     AdmissionControl}
 * @param maxPopulationGrowth see {@link CreationRateLimit}
 * @param maxRetainedLogBytes a suspended handler fails once other handlers of its object have
 *     logged more, because the log cannot be cut past its start. While a shard is unreachable, the
 *     object holds back its inputs from half of this on
 */
public record ExecutorLimits(
    long idleTimeoutMillis,
    int maxChainMessageCount,
    long maxQueueDelayMillis,
    int maxPopulationGrowth,
    long maxRetainedLogBytes) {
  public static final ExecutorLimits DEFAULT =
      new ExecutorLimits(30_000, 1_000_000, 5_000, 20_000, 128 << 20);

  public ExecutorLimits withIdleTimeout(long millis) {
    return new ExecutorLimits(
        millis,
        maxChainMessageCount,
        maxQueueDelayMillis,
        maxPopulationGrowth,
        maxRetainedLogBytes);
  }
}
