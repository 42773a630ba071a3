package dev.leasehold.worker.executor;

/**
 * The adjustable limits of an executor.
 *
 * @param idleTimeoutMillis an object without work is released after this time
 * @param maxChainMessageCount see {@link ChainBudget}
 * @param maxQueueDelayMillis a client's call that waited longer is rejected; see {@link
 *     AdmissionControl}
 * @param maxPopulationGrowth see {@link CreationRateLimit}
 * @param maxRetainedLogBytes limits the data of an object's suspended handlers; see {@link
 *     RetainedLogLimit}. It also bounds the log that they retain and the state that they have read,
 *     whose limits {@link ActivationDriver} lowers for a small heap
 * @param reloadsAtEveryAwait gives up an object whenever a handler suspends, and replays the
 *     handler in another context. It finds scripts that a failover would break, but costs an
 *     activation per await, so only {@code createTestWorld} sets it
 *     (journal/decisions/scripts/script-tests.md)
 * @param pausesImportedTimers whether a pause of ticks holds the timers of imported objects that
 *     have had no input. Only {@code createTestWorld} clears it, for {@code skipTicks}
 */
public record ExecutorLimits(
    long idleTimeoutMillis,
    int maxChainMessageCount,
    long maxQueueDelayMillis,
    int maxPopulationGrowth,
    long maxRetainedLogBytes,
    boolean reloadsAtEveryAwait,
    boolean pausesImportedTimers) {
  public static final ExecutorLimits DEFAULT =
      new ExecutorLimits(30_000, 1_000_000, 2_000, 20_000, 128 << 20);

  public ExecutorLimits(
      long idleTimeoutMillis,
      int maxChainMessageCount,
      long maxQueueDelayMillis,
      int maxPopulationGrowth,
      long maxRetainedLogBytes) {
    this(
        idleTimeoutMillis,
        maxChainMessageCount,
        maxQueueDelayMillis,
        maxPopulationGrowth,
        maxRetainedLogBytes,
        false,
        true);
  }

  public ExecutorLimits withIdleTimeout(long millis) {
    return new ExecutorLimits(
        millis,
        maxChainMessageCount,
        maxQueueDelayMillis,
        maxPopulationGrowth,
        maxRetainedLogBytes,
        reloadsAtEveryAwait,
        pausesImportedTimers);
  }

  public ExecutorLimits withReloadAtEveryAwait(boolean isEnabled) {
    return new ExecutorLimits(
        idleTimeoutMillis,
        maxChainMessageCount,
        maxQueueDelayMillis,
        maxPopulationGrowth,
        maxRetainedLogBytes,
        isEnabled,
        pausesImportedTimers);
  }

  public ExecutorLimits withoutPauseOfImportedTimers() {
    return new ExecutorLimits(
        idleTimeoutMillis,
        maxChainMessageCount,
        maxQueueDelayMillis,
        maxPopulationGrowth,
        maxRetainedLogBytes,
        reloadsAtEveryAwait,
        false);
  }
}
