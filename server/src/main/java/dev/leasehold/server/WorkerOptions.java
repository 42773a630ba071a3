package dev.leasehold.server;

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

  /** Each executor has a script engine and buffers of its own, which a small heap must hold. */
  static int selectExecutorCount(int processorCount, long heapBytes) {
    return Math.max(1, (int) Math.min(processorCount / 2, heapBytes / (32 << 20)));
  }
}
