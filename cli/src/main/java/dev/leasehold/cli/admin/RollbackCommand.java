package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.cli.Table;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rollback",
    description = "Deploy an earlier release's scripts as a new release.",
    footer =
        "%nIf a stateVersion falls, objects that have migrated need the reverseMigrations of the active release.")
public final class RollbackCommand extends AdminCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "RELEASE",
      description =
          "Release number. Default: the latest earlier one that was neither a canary nor rolled back.")
  private @Nullable Integer target;

  @Option(
      names = "--force",
      description =
          "Skip the checks. An object that cannot return keeps its state, and runs no script.")
  private boolean isForced;

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    JsonNode deployment =
        DeployCommand.requestDeployment(
            client,
            "/v1/admin/rollback",
            JsonNodeFactory.instance.objectNode().put("to", target).put("force", isForced));
    output.print(
        deployment, DeployCommand.describeDeployment(deployment) + describeHandlers(deployment));
  }

  /** Returns further lines for a response with {@code rolledBackHandlers}, if it lists any. */
  static String describeHandlers(JsonNode response) {
    if (!response.hasNonNull("rolledBackHandlers")) {
      return "%nThe cluster did not report whether handlers still run a rolled-back release."
          .formatted();
    }
    JsonNode report = response.get("rolledBackHandlers");
    StringBuilder text = new StringBuilder();
    if (report.path("count").asInt() > 0) {
      text.append(
          "%nHandlers that still run a rolled-back release: %s. Stop them with 'leasehold handlers cancel', or with --force if they only wait for calls.%n%s"
              .formatted(
                  report.get("count"),
                  Table.format(
                      report.path("handlers"), "object", "handlerId", "method", "release")));
    }
    if (report.path("unansweredObjectCount").asInt() > 0) {
      text.append(
          "%nObjects that did not report their handlers: %s. See 'leasehold handlers list'."
              .formatted(report.get("unansweredObjectCount")));
    }
    return text.toString();
  }
}
