package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import dev.leasehold.protocol.shard.Frame;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "shard",
    description = "List, add and remove shards.",
    subcommands = {
      ShardCommand.ListShards.class,
      ShardCommand.Add.class,
      ShardCommand.Remove.class,
      ShardCommand.Wait.class
    })
public final class ShardCommand {
  private static final String CHANGE_PATH = "/v1/admin/shards/change";
  private static final String FOOTER =
      "%nThe cluster does the work, also if this command ends or a node fails. 'shard wait' follows it again.";

  /** Returns a copy of a shard's row for a table, which has room for two ranges. */
  public static ObjectNode shortenRanges(JsonNode shard) {
    ObjectNode row = shard.deepCopy();
    JsonNode ranges = shard.path("ranges");
    return ranges.size() > 2
        ? row.put("ranges", ranges.get(0).asText() + " and " + (ranges.size() - 1) + " more")
        : row;
  }

  /** Returns one line about a {@code shardChange} of the admin API, or "" if there is no change. */
  public static String formatChange(JsonNode change) {
    List<String> parts = new ArrayList<>();
    if (change.path("resizing").asBoolean()) {
      parts.add(
          "Changing to shards %s: %d%% moved"
              .formatted(change.path("finalShards"), change.path("movedPercent").asInt()));
    }
    if (change.hasNonNull("activity")) {
      parts.add(change.path("activity").asText());
    }
    if (!parts.isEmpty() && change.hasNonNull("lastError")) {
      parts.add("last error: " + change.path("lastError").asText());
    }
    return String.join("; ", parts);
  }

  /** A command that reports the progress of a change until that has ended. */
  abstract static class ChangeCommand extends AdminCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
    private static final Duration MAX_OUTAGE = Duration.ofMinutes(2);

    final void followChange(AdminClient client, JsonNode started, boolean isDetached)
        throws IOException, InterruptedException {
      JsonNode change = started;
      String reported = "";
      long reportNanos = System.nanoTime() - REPORT_INTERVAL.toNanos();
      while (!isDetached && change.path("resizing").asBoolean()) {
        if (!formatChange(change).equals(reported)
            && System.nanoTime() - reportNanos >= REPORT_INTERVAL.toNanos()) {
          reported = formatChange(change);
          reportNanos = System.nanoTime();
          output.getErrorWriter().println(reported);
        }
        change = pollChange(client);
      }
      output.print(
          change,
          change.path("resizing").asBoolean()
              ? formatChange(change)
              : "The cluster has the shards " + change.path("finalShards") + ".");
    }

    private static JsonNode pollChange(AdminClient client)
        throws IOException, InterruptedException {
      long deadlineNanos = System.nanoTime() + MAX_OUTAGE.toNanos();
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        try {
          return client.get(CHANGE_PATH);
        } catch (IOException error) {
          if (System.nanoTime() - deadlineNanos > 0) {
            throw new IOException(
                error.getMessage()
                    + ". The change continues once the cluster runs; see 'leasehold shard wait'",
                error);
          }
        }
      }
    }
  }

  @Command(
      name = "add",
      description =
          "Add shards to the running cluster, and move an equal share of the objects to each.",
      footer = FOOTER)
  static final class Add extends ChangeCommand {
    @Option(
        names = "--count",
        paramLabel = "N",
        description = "Number of new shards. Default: ${DEFAULT-VALUE}.")
    private int count = 1;

    @Option(names = "--no-wait", description = "Return once the change has started.")
    private boolean isDetached;

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      int currentCount = client.get(CHANGE_PATH).path("finalShards").size();
      if (count < 1 || count > Frame.MAX_SHARD_COUNT - currentCount) {
        throw new IllegalArgumentException(
            "--count (%d) must be at least 1, and the cluster's %d shards can grow to at most %d"
                .formatted(count, currentCount, Frame.MAX_SHARD_COUNT));
      }
      followChange(
          client,
          client.post("/v1/admin/shards/add", Map.of("shardCount", currentCount + count)),
          isDetached);
    }
  }

  @Command(
      name = "remove",
      description = "Move the objects of shards to the other shards, and delete their replicas.",
      footer = FOOTER)
  static final class Remove extends ChangeCommand {
    @Parameters(paramLabel = "ID", arity = "1..*", description = "Shard IDs, as in 'shard list'.")
    private List<Integer> shardIds = List.of();

    @Option(names = "--no-wait", description = "Return once the change has started.")
    private boolean isDetached;

    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      followChange(
          client, client.post("/v1/admin/shards/remove", Map.of("ids", shardIds)), isDetached);
    }
  }

  @Command(
      name = "wait",
      description = "Show the progress of 'shard add' or 'shard remove' until it has ended.")
  static final class Wait extends ChangeCommand {
    @Override
    void execute(AdminClient client) throws IOException, InterruptedException {
      followChange(client, client.get(CHANGE_PATH), /* isDetached= */ false);
    }
  }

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
              report
                  .path("shards")
                  .valueStream()
                  .<JsonNode>map(ShardCommand::shortenRanges)
                  .toList(),
              "id",
              "ranges",
              "hashPercent",
              "leader",
              "objectCount",
              "activeObjectCount",
              "recordsPerSecond",
              "leaderLoadPercent",
              "queuedInputCount"));
      parts.add(Table.format(List.of(report), "mapVersion", "usesPartitionKeys"));
      if (!formatChange(report.path("shardChange")).isEmpty()) {
        parts.add(formatChange(report.path("shardChange")));
      }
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
