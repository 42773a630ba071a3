package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "releases",
    description = "List the releases, and the objects whose migration waits.")
public final class ReleasesCommand extends AdminCommand {
  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    JsonNode history = client.get("/v1/admin/releases");
    output.print(
        history,
        Table.format(history.path("releases"), "number", "status", "createdAt", "description")
            + DeployCommand.describeWaitingMigrations(history));
  }
}
