package dev.leasehold.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.cli.Table;
import dev.leasehold.cli.admin.ShardCommand;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = "Show nodes, shards and their cells, also while some are down or paused.")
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
            (formatShards(status) + "\n" + ShardCommand.formatChange(status.path("shardChange")))
                .stripTrailing(),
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
        status.path("nodes"),
        "name",
        "role",
        "up",
        "draining",
        "pid",
        "url",
        "activeObjectCount",
        "zone",
        "shards");
  }

  private static String formatShards(JsonNode status) {
    List<JsonNode> rows = new ArrayList<>();
    for (JsonNode shard : status.path("shards")) {
      ObjectNode row = ShardCommand.shortenRanges(shard);
      if (shard.has("workers")) {
        row.put("workers", shard.path("workers").size() + " of " + shard.path("cell").size());
        ArrayNode zones = row.putArray("workerZones");
        shard
            .path("workerCountsByZone")
            .forEachEntry((zone, count) -> zones.add(zone + ":" + count));
      }
      rows.add(row);
    }
    return Table.format(
        rows,
        "id",
        "ranges",
        "leader",
        "replicas",
        "objectCount",
        "queuedInputCount",
        "leaderLoadPercent",
        "workerLoadPercent",
        "workers",
        "workerZones");
  }
}
