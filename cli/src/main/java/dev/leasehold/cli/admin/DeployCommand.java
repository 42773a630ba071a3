package dev.leasehold.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.WorldFiles;
import dev.leasehold.cli.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "deploy",
    description = "Validate a world's scripts and swap them into the running cluster.",
    footer =
        "%nA call sent after this command returns runs the new release, except on the objects that it reports as waiting for their migration.")
public final class DeployCommand extends AdminCommand {
  /** Checks and reverse migrations may read every object of a type. */
  private static final Duration DEPLOYMENT_TIMEOUT = Duration.ofHours(1);

  @Parameters(paramLabel = "WORLD", description = "Directory that contains scripts/.")
  private Path worldDirectory = Path.of("");

  @Option(
      names = "--dry-run",
      description = "Run the checks and list the changes, but deploy nothing.")
  private boolean dryRun;

  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      description = "Description for 'releases'.")
  private String description = "";

  @Option(
      names = "--canary",
      paramLabel = "PERCENT",
      description =
          "Deploy to a stable subset of 1 to 99 percent of the objects, until 'promote' or 'rollback'.")
  private @Nullable Integer canaryPercent;

  @Mixin private final CheckOptions checks = new CheckOptions();

  @Override
  void execute(AdminClient client) throws IOException, InterruptedException {
    ObjectNode body =
        checks
            .createRequestBody()
            .put("description", description)
            .put("dryRun", dryRun)
            .put("canaryPercent", canaryPercent)
            .putPOJO("files", WorldFiles.readScripts(worldDirectory));
    JsonNode deployment = requestDeployment(client, "/v1/admin/releases", body);
    output.print(deployment, describeDeployment(deployment));
  }

  static JsonNode requestDeployment(AdminClient client, String path, ObjectNode body)
      throws IOException, InterruptedException {
    return client.post(path, body, DEPLOYMENT_TIMEOUT);
  }

  static String describeDeployment(JsonNode deployment) {
    StringBuilder text = new StringBuilder();
    for (String change : List.of("added", "changed", "removed")) {
      deployment
          .path(change)
          .forEach(path -> text.append("%-8s %s%n".formatted(change, path.asText())));
    }
    if (deployment.path("checkedObjectCount").asLong() > 0) {
      text.append(
          "Migrations passed on copies of stored objects: %s.%n"
              .formatted(deployment.get("checkedObjectCount")));
    }
    if (!deployment.hasNonNull("release")) {
      return text + "The scripts are valid. Nothing was deployed." + describeWarnings(deployment);
    }
    text.append("Release %s is active".formatted(deployment.get("release")));
    text.append(
        deployment.hasNonNull("canaryPercent")
            ? " on %s%% of the objects. Compare it with 'leasehold releases', then promote or roll back."
                .formatted(deployment.get("canaryPercent"))
            : ".");
    if (deployment.hasNonNull("restoredRelease")) {
      text.append(
          " It has the scripts of release %s.".formatted(deployment.get("restoredRelease")));
    }
    return text + describeWarnings(deployment) + describeWaitingMigrations(deployment);
  }

  private static String describeWarnings(JsonNode deployment) {
    return deployment
        .path("warnings")
        .valueStream()
        .map(warning -> "%n%s".formatted(Table.escapeControlCharacters(warning.asText())))
        .collect(Collectors.joining());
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
