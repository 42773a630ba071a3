package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.WorldFiles;
import dev.leasehold.cli.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "deploy",
    description = "Validate a world's scripts and swap them into the running cluster.",
    footer =
        "%nA call sent after this command returns runs the new release, except on the objects that it reports as waiting for their migration.")
public final class DeployCommand extends AdminCommand {
  @Parameters(paramLabel = "WORLD", description = "Directory that contains scripts/.")
  private Path worldDirectory = Path.of("");

  @Option(names = "--dry-run", description = "Validate and list the changes, but deploy nothing.")
  private boolean dryRun;

  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      description = "Description for 'releases'.")
  private String description = "";

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    JsonNode deployment =
        client.post(
            "/v1/admin/releases",
            Map.of(
                "files",
                WorldFiles.readScripts(worldDirectory),
                "description",
                description,
                "dryRun",
                dryRun));
    output.print(deployment, describeDeployment(deployment));
  }

  static String describeDeployment(JsonNode deployment) {
    StringBuilder text = new StringBuilder();
    for (String change : List.of("added", "changed", "removed")) {
      deployment
          .path(change)
          .forEach(path -> text.append("%-8s %s%n".formatted(change, path.asText())));
    }
    return text
        + (deployment.hasNonNull("release")
            ? "Release "
                + deployment.get("release")
                + " is active."
                + describeWaitingMigrations(deployment)
            : "The scripts are valid. Nothing was deployed.");
  }

  /** Returns further lines for a response with {@code waitingMigrations}, if it lists any. */
  static String describeWaitingMigrations(JsonNode response) {
    if (!response.hasNonNull("waitingMigrations")) {
      return "%nA shard did not report whether migrations are waiting.".formatted();
    }
    JsonNode waiting = response.get("waitingMigrations");
    int count = waiting.path("count").asInt();
    return count == 0
        ? ""
        : "%nWaiting migrations: %d. These objects run their old release until their suspended handlers have ended; see 'leasehold handlers list'.%n%s"
            .formatted(count, Table.format(waiting.path("objects"), "id", "release"));
  }
}
