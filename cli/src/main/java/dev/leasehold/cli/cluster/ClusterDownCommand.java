package dev.leasehold.cli.cluster;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "down", description = "Stop the nodes of a local cluster and keep its data.")
final class ClusterDownCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = options.openLocalCluster();
    try (FileChannel _ = DirectoryLock.acquire(cluster.getDirectory())) {
      // No node remains to drain to, and everything that was acknowledged is already on disk.
      cluster.killAllNodes();
    }
    output.print(
        JsonNodeFactory.instance
            .objectNode()
            .put("dataDirectory", cluster.getDirectory().toString()),
        "The cluster is stopped. Its data stays in " + cluster.getDirectory() + ".");
    return 0;
  }
}
