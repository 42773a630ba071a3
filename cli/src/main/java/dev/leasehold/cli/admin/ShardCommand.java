package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "shard",
    description = "Show the shards.",
    subcommands = ShardCommand.ListShards.class)
public final class ShardCommand {
  @Command(
      name = "list",
      description =
          "List each shard's hash ranges, leader and load, and the partitions that are too large.")
  static final class ListShards extends AdminCommand {
    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      JsonNode report = client.get("/v1/admin/shards");
      List<String> parts = new ArrayList<>();
      parts.add(
          Table.format(
              report.path("shards"),
              "id",
              "ranges",
              "leader",
              "objectCount",
              "activeObjectCount",
              "recordsPerSecond",
              "queuedInputCount"));
      parts.add(Table.format(List.of(report), "mapVersion", "usesPartitionKeys"));
      if (!report.path("largePartitions").isEmpty()) {
        parts.add(
            "Partitions with too many active objects:\n"
                + Table.format(
                    report.path("largePartitions"), "key", "shard", "activeObjectCount"));
      }
      output.print(report, String.join("\n\n", parts));
    }
  }
}
