package dev.leasehold.worker;

import dev.leasehold.script.ScriptLimits;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a worker process.
 *
 * @param storeAddresses {@code host:port} of at least one store node
 * @param executorCount the number of threads that run scripts
 */
public record WorkerConfig(
    String name,
    @Nullable String zone,
    List<String> storeAddresses,
    int executorCount,
    ScriptLimits scriptLimits,
    ExecutorLimits executorLimits) {
  /** A direct link names its executor in one byte. */
  public static final int MAX_EXECUTOR_COUNT = 256;

  public WorkerConfig {
    if (executorCount < 1 || executorCount > MAX_EXECUTOR_COUNT) {
      throw new IllegalArgumentException(
          "executorCount (" + executorCount + ") must be from 1 to " + MAX_EXECUTOR_COUNT);
    }
  }

  public WorkerConfig(
      String name, @Nullable String zone, List<String> storeAddresses, int executorCount) {
    this(name, zone, storeAddresses, executorCount, ScriptLimits.DEFAULT, ExecutorLimits.DEFAULT);
  }
}
