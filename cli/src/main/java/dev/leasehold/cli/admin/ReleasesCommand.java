package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "releases",
    description =
        "List the releases, waiting migrations and handlers of rolled-back releases, and compare a canary with its base.")
public final class ReleasesCommand extends AdminCommand {
  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    JsonNode history = client.get("/v1/admin/releases");
    output.print(
        history,
        Table.format(history.path("releases"), "number", "status", "createdAt", "description")
            + describeComparison(history.path("comparison"))
            + DeployCommand.describeWaitingMigrations(history)
            + RollbackCommand.describeHandlers(history));
  }

  private static String describeComparison(JsonNode rows) {
    return rows.isEmpty()
        ? ""
        : "\n\n"
            + Table.format(
                rows,
                "name",
                "release",
                "turnsPerSecond",
                "errorsPerSecond",
                "cpuMillisPerTurn",
                "callCount",
                "failedCallCount",
                "p50Millis",
                "p99Millis");
  }
}
