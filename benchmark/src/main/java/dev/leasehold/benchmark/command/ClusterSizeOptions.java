package dev.leasehold.benchmark.command;

import dev.leasehold.admin.cluster.ClusterSize;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The size of the cluster that a benchmark starts. */
final class ClusterSizeOptions {
  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Worker processes. Default: 20 times the scale, and at least 3.")
  private @Nullable Integer workerCount;

  @Option(
      names = "--stores",
      paramLabel = "N",
      defaultValue = "3",
      description = "Store processes. Default: 3.")
  private int storeCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Shards. Default: as for 'cluster up'.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      defaultValue = "0",
      description = "Gateway processes. Default: 0, so that clients connect to the workers.")
  private int gatewayCount;

  /** Returns the same size as options of {@code cluster up}, which has its own default shards. */
  List<String> formatArguments(int defaultWorkerCount) {
    List<String> arguments = new ArrayList<>();
    arguments.add("--workers=" + Objects.requireNonNullElse(workerCount, defaultWorkerCount));
    arguments.add("--stores=" + storeCount);
    if (shardCount != null) {
      arguments.add("--shards=" + shardCount);
    }
    if (gatewayCount > 0) {
      arguments.add("--gateways=" + gatewayCount);
    }
    return arguments;
  }

  ClusterSize toClusterSize(int defaultWorkerCount) {
    return new ClusterSize(
        Objects.requireNonNullElse(workerCount, defaultWorkerCount),
        storeCount,
        Objects.requireNonNullElse(shardCount, ClusterSize.getDefaultShardCount(storeCount)),
        gatewayCount);
  }
}
