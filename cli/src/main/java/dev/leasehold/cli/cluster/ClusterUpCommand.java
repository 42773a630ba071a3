package dev.leasehold.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.WorldFiles;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.admin.cluster.StartupCaches;
import dev.leasehold.admin.data.Restorer;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.UpgradeOptions;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.store.StoreNodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description =
        "Start a cluster on this machine, one process per node, and wait until calls succeed.",
    footer =
        "%nRun again, it keeps the earlier settings and starts only the nodes that are missing.")
final class ClusterUpCommand implements Callable<Integer> {
  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      defaultValue = "${env:LEASEHOLD_DATA_DIR}",
      description = "Directory for data, logs and admin.token. Default: LEASEHOLD_DATA_DIR.")
  private Path dataDirectory = Path.of("");

  @Option(
      names = "--world",
      paramLabel = "WORLD",
      description = "World to deploy if the cluster has no release yet.")
  private @Nullable Path worldDirectory;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Number of workers. A higher number than before adds workers. Default: 3.")
  private @Nullable Integer workerCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description =
          "Number of gateways. A higher number than before adds gateways. Default: 0, so clients use the workers.")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--stores",
      paramLabel = "N",
      description = "Number of store nodes. A higher number than before adds nodes. Default: 3.")
  private @Nullable Integer storeCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Number of shards at creation; see 'shard add'. Default: one per three store nodes.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--replicas",
      paramLabel = "3|5",
      description =
          "Copies of each shard. Default: 5 for a new cluster with five or more store nodes, otherwise 3.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "First of the consecutive ports, or 0 for any free range. Default: 7400.")
  private @Nullable Integer firstPort;

  @Mixin private final OutputOptions output = new OutputOptions();

  @Mixin private final UpgradeOptions upgrade = new UpgradeOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (worldDirectory != null) {
      WorldFiles.readScripts(worldDirectory);
    }
    ClusterSize size =
        new ClusterSize(
            Objects.requireNonNullElse(workerCount, 3),
            Objects.requireNonNullElse(storeCount, 3),
            Restorer.selectShardCount(
                dataDirectory,
                shardCount,
                ClusterSize.getDefaultShardCount(Objects.requireNonNullElse(storeCount, 3))),
            Objects.requireNonNullElse(gatewayCount, 0));
    if (!LocalCluster.exists(dataDirectory)) {
      validateReplicaCount(size.storeCount());
    }
    try (FileChannel _ = DirectoryLock.acquire(dataDirectory)) {
      LocalCluster cluster =
          LocalCluster.exists(dataDirectory)
              ? reopenCluster()
              : LocalCluster.create(
                  dataDirectory, size, Objects.requireNonNullElse(firstPort, 7400));
      if (worldDirectory != null) {
        cluster.configureGameDirectory(worldDirectory);
      }
      Restorer.seedStagedBackup(cluster, output.getErrorWriter()::println);
      cluster.setExtraStoreArguments(List.of(upgrade.formatArgument()));
      StartupCaches.locateCaches().trainIfWorthwhile(cluster, output.getErrorWriter()::println);
      startCluster(cluster);
      JsonNode status = cluster.getStatus();
      output.print(
          status, ClusterStatusCommand.formatNodes(status) + "\n\n" + cluster.describeEndpoints());
    }
    return 0;
  }

  private void validateReplicaCount(int actualStoreCount) {
    if (replicaCount != null) {
      StoreNodeConfig.requireValidReplicaCount(replicaCount);
      if (replicaCount > actualStoreCount) {
        throw new IllegalArgumentException(
            "--replicas (%d) must not exceed --stores (%d)"
                .formatted(replicaCount, actualStoreCount));
      }
    }
  }

  private LocalCluster reopenCluster() throws IOException {
    LocalCluster cluster = LocalCluster.open(dataDirectory);
    validateReplicaCount(
        Math.max(cluster.getStores().size(), Objects.requireNonNullElse(storeCount, 0)));
    warnIfIgnored("--shards", shardCount, cluster.readShardIds().size());
    while (storeCount != null && cluster.getStores().size() < storeCount) {
      cluster.addNode(NodeRole.STORE);
    }
    warnIfIgnored("--stores", storeCount, cluster.getStores().size());
    if (firstPort != null && firstPort != 0) {
      warnIfIgnored("--port", firstPort, cluster.getNodes().getFirst().port());
    }
    while (workerCount != null && cluster.getWorkers().size() < workerCount) {
      cluster.addNode(NodeRole.WORKER);
    }
    warnIfIgnored("--workers", workerCount, cluster.getWorkers().size());
    while (gatewayCount != null && cluster.getGateways().size() < gatewayCount) {
      cluster.addNode(NodeRole.GATEWAY);
    }
    warnIfIgnored("--gateways", gatewayCount, cluster.getGateways().size());
    return cluster;
  }

  private void startCluster(LocalCluster cluster) throws IOException, InterruptedException {
    cluster
        .getCommandLines()
        .setExtraArguments(
            node ->
                replicaCount != null && node.role() == NodeRole.STORE
                    ? List.of("--replicas=" + replicaCount)
                    : List.of());
    List<LocalNode> startedNodes = cluster.startMissingNodes();
    PrintWriter progress = output.getErrorWriter();
    if (replicaCount != null && Collections.disjoint(startedNodes, cluster.getStores())) {
      progress.println("warning: --replicas is ignored; it takes effect when a store node starts");
    }
    progress.println(
        startedNodes.isEmpty()
            ? "All nodes are already running."
            : "Starting " + startedNodes.size() + " of " + cluster.getNodes().size() + " nodes...");
    try {
      cluster.waitUntilServing(startedNodes);
      AdminClient client = cluster.createAdminClient();
      int activeRelease = client.get("/v1/admin/releases").path("activeRelease").asInt();
      if (activeRelease == 0 && worldDirectory != null) {
        client.deploy(worldDirectory);
      } else if (activeRelease == 0) {
        progress.println("The cluster has no scripts yet; add them with 'leasehold deploy WORLD'.");
      } else if (worldDirectory != null) {
        progress.println(
            "Release " + activeRelease + " stays active; 'leasehold deploy' replaces it.");
      }
    } catch (IOException e) {
      progress.println(
          "Started nodes keep running; 'leasehold cluster down --data-dir "
              + dataDirectory
              + "' stops them.");
      throw e;
    }
  }

  private void warnIfIgnored(String option, @Nullable Integer requested, int existing) {
    if (requested != null && requested != existing) {
      output
          .getErrorWriter()
          .println(
              "warning: %s %d is ignored; the existing cluster keeps %d"
                  .formatted(option, requested, existing));
    }
  }
}
