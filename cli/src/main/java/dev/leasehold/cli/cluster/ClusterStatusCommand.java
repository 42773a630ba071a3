package dev.leasehold.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = "Show nodes and shards, also while some are down or paused.")
final class ClusterStatusCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    JsonNode status =
        cluster.isLocal()
            ? cluster.openLocalCluster().getStatus()
            : cluster.createAdminClient().get("/v1/admin/status");
    output.print(
        status,
        String.join(
            "\n\n",
            formatNodes(status),
            Table.format(
                status.path("shards"),
                "id",
                "leader",
                "replicas",
                "objectCount",
                "queuedInputCount"),
            Table.format(
                List.of(status),
                "activeRelease",
                "ticksPaused",
                "disabledMethods",
                "formatVersion")));
    if (status.has("error")) {
      output.getErrorWriter().println("warning: " + status.path("error").asText());
    }
    return 0;
  }

  static String formatNodes(JsonNode status) {
    return Table.format(
        status.path("nodes"), "name", "role", "up", "draining", "pid", "url", "activeObjectCount");
  }
}
