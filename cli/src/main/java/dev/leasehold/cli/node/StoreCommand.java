package dev.leasehold.cli.node;

import dev.leasehold.cli.UpgradeOptions;
import dev.leasehold.server.NodeOptions;
import dev.leasehold.server.NodeProcesses;
import dev.leasehold.server.StoreProcess;
import dev.leasehold.server.logging.LogConfigurator;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.transport.netty.NettyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "store",
    description = "Run one store node, which keeps replicas of the shards on its disk.",
    footer = EnvironmentDefaults.HELP,
    defaultValueProvider = EnvironmentDefaults.class)
public final class StoreCommand implements Callable<Integer> {
  /**
   * An option that stays in a deployment's configuration would replace a cluster whose disks are
   * not mounted by an empty one. This one therefore has no environment variable, and works on
   * loopback only.
   */
  static final String BOOTSTRAP_OPTION = "--bootstrap";

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreCommand.class);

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
      description =
          "Number of shards at the cluster's creation, from 1 to 64. 'shard add' and 'shard remove' change it later.")
  private int shardCount;

  @Option(
      names = "--replicas",
      paramLabel = "3|5",
      description =
          "Copies of each shard. An existing cluster's can be raised, not lowered. Default: 5 if five or more store nodes create the cluster, otherwise 3.")
  private @Nullable Integer replicaCount;

  @Option(
      names = BOOTSTRAP_OPTION,
      description =
          "For a test cluster on a loopback --host: act as 'leasehold cluster create'. It has no environment variable.")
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

  @Mixin private final UpgradeOptions upgrade = new UpgradeOptions();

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
    boolean canBootstrap = bootstrap && InetAddress.getByName(node.host).isLoopbackAddress();
    if (bootstrap && !canBootstrap) {
      LOGGER.warn(
          "--bootstrap is ignored, because --host ({}) is not a loopback address; use 'leasehold cluster create'",
          node.host);
    }
    StoreNodeConfig config =
        new StoreNodeConfig(
            node.name,
            dataDirectory,
            clusterId,
            shardCount,
            node.stores,
            node.host + ":" + listenPort,
            node.zone,
            canBootstrap,
            checkpointLogBytes,
            replicaCount);
    return new StoreProcess(
        node, config, httpPort == null ? listenPort + 1 : httpPort, upgrade.getCheck());
  }
}
