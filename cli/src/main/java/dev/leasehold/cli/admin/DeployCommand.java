package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.WorldFiles;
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
    footer = "%nA call sent after this command returns runs the new release.")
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
            ? "Release " + deployment.get("release") + " is active."
            : "The scripts are valid. Nothing was deployed.");
  }
}
