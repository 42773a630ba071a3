package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.leasehold.admin.client.AdminClient;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "rollback",
    description = "Deploy an earlier release's scripts as a new release.",
    footer = "%nRefused if it would lower the stateVersion of a type.")
public final class RollbackCommand extends AdminCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "RELEASE",
      description = "Release number. Default: the one that was active before the current one.")
  private @Nullable Integer target;

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    JsonNode deployment =
        client.post("/v1/admin/rollback", JsonNodeFactory.instance.objectNode().put("to", target));
    output.print(deployment, DeployCommand.describeDeployment(deployment));
  }
}
