package dev.leasehold.server;

import dev.leasehold.worker.WorkerConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a worker, besides the {@link NodeOptions}. */
public final class WorkerOptions {
  @Mixin final GatewayOptions gateway = new GatewayOptions();

  @Option(
      names = "--executors",
      paramLabel = "N",
      description =
          "Threads that run scripts. Default: half the cores, and at most one per 32 MiB of heap.")
  int executorCount =
      selectExecutorCount(
          Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());

  @Option(
      names = "--direct-port",
      paramLabel = "PORT",
      description =
          "Port on which other gateways and workers send signals and read volatile state. Default: any free one.")
  int directPort;

  @Option(
      names = "--advertised-direct-address",
      paramLabel = "HOST:PORT",
      description =
          "Address at which they reach that port. Default: --host, or the interface that leads to the store.")
  @Nullable String advertisedDirectAddress;

  /** Each executor has a script engine and buffers of its own, which a small heap must hold. */
  static int selectExecutorCount(int processorCount, long heapBytes) {
    return Math.max(
        1,
        (int)
            Math.min(
                Math.min(processorCount / 2, WorkerConfig.MAX_EXECUTOR_COUNT),
                heapBytes / (32 << 20)));
  }
}
