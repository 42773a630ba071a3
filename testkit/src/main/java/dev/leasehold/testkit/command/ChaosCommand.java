package dev.leasehold.testkit.command;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.concurrent.Task;
import dev.leasehold.cli.ExtensionCommand;
import dev.leasehold.cli.OutputOptions;
import dev.leasehold.testkit.chaos.DiskFaults;
import dev.leasehold.testkit.chaos.PowerLossRun;
import dev.leasehold.testkit.chaos.ProxiedCluster;
import dev.leasehold.testkit.chaos.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one fault scenario on a cluster of its own. */
@Command(
    name = "chaos",
    description = {
      "Start a cluster, inject faults under load and check every promise.",
      "The last line begins with PASS or FAIL. A failed run keeps its logs and history."
    })
public final class ChaosCommand implements ExtensionCommand {
  private enum PowerLossPhase {
    LOAD,
    RECOVER
  }

  private static final Duration POWER_LOSS_TIMEOUT = Duration.ofMinutes(5);

  @Mixin private final OutputOptions output = new OutputOptions();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects faults and operations (default: random).")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      split = ",",
      description =
          "Scenarios to run in turn on one cluster (default: random): ${COMPLETION-CANDIDATES}.")
  private Set<Scenario> scenarios = new LinkedHashSet<>(List.of(Scenario.RANDOM));

  @Option(
      names = "--full-size",
      description = "Use up to 45,000 objects and 3,000 calls/s; needs about 16 cores.")
  private boolean fullSize;

  @Option(
      names = "--stores",
      paramLabel = "N",
      description = "Number of store nodes and replicas: 3 or 5 (default: ${DEFAULT-VALUE}).")
  private int storeCount = 3;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Number of shards (default: ${DEFAULT-VALUE}).")
  private int shardCount = 3;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description =
          "Number of workers, at least 3. Above 8, they form cells (default: ${DEFAULT-VALUE}).")
  private int workerCount = ProxiedCluster.WORKER_COUNT;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Number of gateways (default: ${DEFAULT-VALUE}, so the load uses the workers).")
  private int gatewayCount;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keep data, logs and histories here (default: a temporary directory).")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--power-loss",
      paramLabel = "PHASE",
      description =
          "'load' runs until the power fails; 'recover' then restarts the cluster and checks. Both need --data-dir and --history.")
  private @Nullable PowerLossPhase powerLossPhase;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "The history of --power-loss, on storage that keeps its power.")
  private @Nullable Path historyFile;

  private final long startNanos = System.nanoTime();

  @Override
  public Integer call() throws IOException {
    if (powerLossPhase != null || historyFile != null) {
      return runPowerLossPhase();
    }
    if (storeCount != 3 && (storeCount != 5 || scenarios.contains(Scenario.ZONES))) {
      throw new IllegalArgumentException(
          "--stores (%d) must be 3 or 5, and 3 for the scenario zones".formatted(storeCount));
    }
    if (workerCount < ProxiedCluster.WORKER_COUNT) {
      throw new IllegalArgumentException(
          "--workers (%d) must be at least %d".formatted(workerCount, ProxiedCluster.WORKER_COUNT));
    }
    ClusterSize size = new ClusterSize(workerCount, storeCount, shardCount, gatewayCount);
    Path directory =
        dataDirectory == null ? Files.createTempDirectory("leasehold-chaos-") : dataDirectory;
    String title =
        "scenario=%s seed=%d"
            .formatted(
                scenarios.stream().map(Scenario::toString).collect(Collectors.joining(",")), seed);
    int exitCode =
        runAndReport(
            title,
            directory,
            () -> {
              try (ProxiedCluster cluster = ProxiedCluster.start(directory, size, fullSize)) {
                for (Scenario scenario : scenarios) {
                  cluster.restoreAllNodes();
                  printProgress("scenario " + scenario);
                  scenario.run(cluster, seed, fullSize, this::printProgress);
                }
              }
            });
    if (exitCode == 0 && dataDirectory == null) {
      DiskFaults.deleteDirectory(directory);
    }
    return exitCode;
  }

  private int runPowerLossPhase() {
    Path directory = dataDirectory;
    Path history = historyFile;
    if (powerLossPhase == null || directory == null || history == null) {
      throw new IllegalArgumentException(
          "--power-loss, --history and --data-dir must be given together");
    }
    return runAndReport(
        "power-loss",
        directory,
        switch (powerLossPhase) {
          case LOAD ->
              () ->
                  PowerLossRun.driveLoad(
                      directory, history, seed, POWER_LOSS_TIMEOUT, this::printProgress);
          case RECOVER ->
              () -> PowerLossRun.recoverAndCheck(directory, history, this::printProgress);
        });
  }

  private int runAndReport(String title, Path directory, Task test) {
    printProgress("%s in %s at %s".formatted(title, directory, Instant.now()));
    try {
      test.run();
      output.print(createReport(true), "PASS " + title);
      return 0;
    } catch (Exception | AssertionError e) {
      e.printStackTrace(getProgressWriter());
      output.print(
          createReport(false)
              .put("failure", e.toString())
              .put("dataDirectory", directory.toString()),
          "FAIL %s: %s (logs in %s)"
              .formatted(title, e.toString().lines().findFirst().orElse(""), directory));
      return 1;
    }
  }

  private ObjectNode createReport(boolean passed) {
    return JsonNodeFactory.instance.objectNode().put("passed", passed).put("seed", seed);
  }

  private void printProgress(String message) {
    getProgressWriter()
        .format(Locale.ROOT, "%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, message)
        .flush();
  }

  private PrintWriter getProgressWriter() {
    return output.isJson() ? output.getErrorWriter() : output.getWriter();
  }
}
