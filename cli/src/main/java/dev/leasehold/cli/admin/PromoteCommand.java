package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "promote",
    description = "Deploy the canary's scripts to all objects, as a new release.")
public final class PromoteCommand extends AdminCommand {
  @Mixin private final CheckOptions checks = new CheckOptions();

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    JsonNode deployment =
        DeployCommand.requestDeployment(client, "/v1/admin/promote", checks.createRequestBody());
    output.print(deployment, DeployCommand.describeDeployment(deployment));
  }
}
