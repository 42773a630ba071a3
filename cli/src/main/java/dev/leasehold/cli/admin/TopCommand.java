package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "top",
    description = "List the objects and methods that used the most script time recently.")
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
            + Table.format(costs.path("methods"), "name", "turnsPerSecond", "cpuMillisPerSecond"));
    reportUnresponsiveWorkers(costs);
  }
}
