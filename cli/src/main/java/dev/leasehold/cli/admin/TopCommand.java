package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "top",
    description =
        "List the objects and methods with the most script time, and the slowest methods.")
public final class TopCommand extends AdminCommand {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Rows per table. Default: ${DEFAULT-VALUE}.")
  private int limit = 10;

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    JsonNode costs = client.get("/v1/admin/top?limit=" + limit);
    output.print(
        costs,
        Table.format(costs.path("objects"), "id", "worker", "turnsPerSecond", "cpuMillisPerSecond")
            + "\n\n"
            + Table.format(costs.path("methods"), "name", "turnsPerSecond", "cpuMillisPerSecond")
            + "\n\n"
            + Table.format(
                costs.path("latencies"),
                "name",
                "callCount",
                "errorCount",
                "p50Millis",
                "p99Millis",
                "maxMillis"));
    reportUnresponsiveWorkers(costs);
  }
}
