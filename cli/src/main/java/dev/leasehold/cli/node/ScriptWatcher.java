package dev.leasehold.cli.node;

import dev.leasehold.admin.client.WorldFiles;
import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.admin.Deployer;
import dev.leasehold.gateway.admin.DeploymentOptions;
import dev.leasehold.protocol.ErrorCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * Deploys a world whenever its scripts change. It compares contents ten times a second, which works
 * with every editor and file system, including those that report no changes.
 */
final class ScriptWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final Path worldDirectory;
  private final Deployer deployer;
  private final PrintWriter output;
  private final Set<Path> knownInputs = new HashSet<>();
  private Map<String, String> activeSources;
  private Map<String, String> attemptedSources;
  private String readError = "";
  private @Nullable WorldFiles builtFiles;

  ScriptWatcher(Path worldDirectory, Deployer deployer, PrintWriter output) {
    this.worldDirectory = worldDirectory;
    this.deployer = deployer;
    this.output = output;
    activeSources = deployer.fetchActiveSources();
    attemptedSources = activeSources;
  }

  /** Returns only by interruption. */
  void watchScripts() throws InterruptedException {
    WorldFiles previousFiles = null;
    while (true) {
      Thread.sleep(POLL_INTERVAL);
      try {
        WorldFiles files = WorldFiles.read(worldDirectory, knownInputs);
        // Two equal readings mean that the editor has finished writing.
        if (files.equals(previousFiles)) {
          deployIfChanged(files);
        }
        previousFiles = files;
        readError = "";
      } catch (IOException | UncheckedIOException e) {
        if (!e.toString().equals(readError)) {
          output.println("Cannot read the scripts: " + e.getMessage());
        }
        readError = e.toString();
      }
    }
  }

  void deployIfChanged(WorldFiles files) {
    if (files.equals(builtFiles)) {
      return;
    }
    builtFiles = files;
    try {
      deploySources(files.buildRelease(knownInputs));
    } catch (IOException e) {
      attemptedSources = Map.of();
      output.println(e.getMessage());
      printRunningRelease();
    }
  }

  private void printRunningRelease() {
    output.println(
        activeSources.isEmpty()
            ? "Nothing is deployed yet. Correct the script and save it."
            : "The previous release keeps running.");
  }

  private void deploySources(SortedMap<String, String> sources) {
    if (sources.equals(attemptedSources)) {
      return;
    }
    attemptedSources = sources;
    long startNanos = System.nanoTime();
    try {
      // Another command, such as "deploy --force", may have replaced activeSources.
      if (sources.equals(activeSources) && sources.equals(deployer.fetchActiveSources())) {
        output.println("The scripts match the running release again.");
        return;
      }
      Deployer.Deployment deployment =
          deployer.deploySources(
              sources,
              "dev",
              new DeploymentOptions(DeploymentOptions.Checks.MIGRATIONS_AND_METHODS));
      activeSources = sources;
      output.println(
          "Release %d is active (%d ms)."
              .formatted(deployment.release(), (System.nanoTime() - startNanos) / 1_000_000));
      deployment.warnings().forEach(output::println);
    } catch (ApiException e) {
      output.println(e.getMessage());
      if (e.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        activeSources = Map.of();
        builtFiles = null;
        attemptedSources = Map.of();
      } else {
        printRunningRelease();
      }
    }
  }
}
