package dev.leasehold.cli.node;

import dev.leasehold.server.NodeOptions;
import dev.leasehold.server.NodeProcesses;
import dev.leasehold.server.StoreProcess;
import dev.leasehold.server.logging.LogConfigurator;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.transport.netty.NettyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "store",
    description = "Run one store node, which keeps replicas of the shards on its disk.",
    footer = EnvironmentDefaults.HELP,
    defaultValueProvider = EnvironmentDefaults.class)
public final class StoreCommand implements Callable<Integer> {
  @Mixin private final NodeOptions node = new NodeOptions();

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Directory for this node's data.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--cluster-id",
      required = true,
      paramLabel = "ID",
      description = "Name of the cluster. The node refuses data and peers of any other.")
  private String clusterId = "";

  @Option(
      names = "--shards",
      required = true,
      paramLabel = "N",
      description = "Number of shards, from 1 to 64. It is fixed when the cluster is created.")
  private int shardCount;

  @Option(
      names = "--replicas",
      paramLabel = "3|5",
      description =
          "Copies of each shard. An existing cluster's can be raised, not lowered. Default: 5 if five or more store nodes create the cluster, otherwise 3.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--bootstrap",
      description =
          "Create the cluster if every node of --stores is empty. Use it for the first start only.")
  private boolean bootstrap;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Port for other nodes. Default: this node's port in --stores.")
  private @Nullable Integer port;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Port of /healthz, /readyz and /metrics. Default: --port plus 1.")
  private @Nullable Integer httpPort;

  @Option(
      names = "--checkpoint-log-bytes",
      paramLabel = "BYTES",
      description = "Log growth between checkpoints, over all shards. Default: ${DEFAULT-VALUE}.")
  private long checkpointLogBytes = StoreNodeConfig.DEFAULT_CHECKPOINT_LOG_BYTES;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LogConfigurator.useJsonLines(node.name);

    StoreProcess store = startNode();
    NodeProcesses.runUntilSignal(store::drain, store);
    return 0;
  }

  StoreProcess startNode() throws IOException {
    String address = node.stores.get(node.name);
    if (address == null) {
      throw new IllegalArgumentException(
          "--name (%s) must be one of --stores %s".formatted(node.name, node.stores.keySet()));
    }
    int listenPort = port == null ? NettyNetwork.parseAddress(address).getPort() : port;
    StoreNodeConfig config =
        new StoreNodeConfig(
            node.name,
            dataDirectory,
            clusterId,
            shardCount,
            node.stores,
            node.host + ":" + listenPort,
            node.zone,
            bootstrap,
            checkpointLogBytes,
            replicaCount);
    return new StoreProcess(node, config, httpPort == null ? listenPort + 1 : httpPort);
  }
}
