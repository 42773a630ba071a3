package dev.leasehold.benchmark.command;

import static java.util.Objects.requireNonNull;

import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.benchmark.Fault;
import dev.leasehold.benchmark.WorldBenchmark;
import dev.leasehold.benchmark.WorldOptions;
import dev.leasehold.benchmark.WorldReport;
import dev.leasehold.benchmark.WorldSummary;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.ExtensionCommand;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench}. */
@Command(
    name = "bench",
    description = {
      "Put the benchmark world under load and check every answer.",
      "Scale 1 is 2,000,000 objects with 150,000 ticks, 200,000 object calls and 40,000 commands a"
          + " second. The cluster is temporary unless --data-dir names a directory, which is created"
          + " if needed and can be used again, or --url names a running cluster with no other world."
    },
    subcommands = {CounterBenchCommand.class, FeatureBenchCommand.class, PlotCommand.class})
public final class BenchCommand implements ExtensionCommand {
  @Option(
      names = "--scale",
      paramLabel = "F",
      defaultValue = "0.005",
      description = "Multiplies objects and load. Default: ${DEFAULT-VALUE}.")
  private double scale;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "20",
      description = "Length of the steady-state phase. Default: ${DEFAULT-VALUE}.")
  private double durationSeconds;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      defaultValue = "30",
      description = "Load before the steady-state phase. Default: ${DEFAULT-VALUE}.")
  private double warmUpSeconds;

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      description =
          "Faults to apply in sequence after the steady-state phase: ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = new ArrayList<>();

  @Option(
      names = "--fault-duration",
      paramLabel = "SECONDS",
      defaultValue = "10",
      description =
          "Least time from a fault to its repair, and from there to the next fault. Default: ${DEFAULT-VALUE}.")
  private double faultSeconds;

  @Option(
      names = "--load-factor",
      paramLabel = "F",
      defaultValue = "1",
      description = "Multiplies the command rate alone. Default: ${DEFAULT-VALUE}.")
  private double loadFactor;

  @Option(
      names = "--stored-objects",
      paramLabel = "N",
      description =
          "Objects in the store, active ones included. Default: 2,000,000 times the scale.")
  private @Nullable Integer storedObjectCount;

  @Option(
      names = "--small-objects",
      paramLabel = "N",
      defaultValue = "0",
      description =
          "Further stored objects, with about 70 bytes of state each. Default: ${DEFAULT-VALUE}.")
  private int smallObjectCount;

  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Selects the commands and their times. Default: ${DEFAULT-VALUE}.")
  private long seed;

  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Also write the JSON report, with its timeline, to FILE.")
  private @Nullable Path reportFile;

  @Option(
      names = "--tls",
      description = "In a new cluster, use TLS between nodes and with clients.")
  private boolean usesTls;

  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorldOptions options = createOptions();
    ClusterSize size = sizeOptions.toClusterSize((int) Math.max(3, Math.round(20 * scale)));
    Consumer<String> progress = BenchSupport.createProgressPrinter(output);
    BenchSupport.ClusterTask task =
        cluster -> printReport(new WorldBenchmark(cluster, options, progress).run());
    if (!clusterOptions.isSpecified()) {
      return BenchSupport.runOnTemporaryCluster(size, usesTls, progress, task);
    }
    if (clusterOptions.isLocal()) {
      return BenchSupport.runOnLocalCluster(
          requireNonNull(clusterOptions.getDataDirectory()), size, usesTls, progress, task);
    }
    return task.run(
        TargetCluster.connect(
            clusterOptions.createAdminClient(), clusterOptions.getCertificateAuthorityFile()));
  }

  private WorldOptions createOptions() {
    BenchSupport.requireInRange("--scale", scale, 0.001, 10);
    BenchSupport.requireInRange("--load-factor", loadFactor, 0.01, 20);
    BenchSupport.requireInRange("--small-objects", smallObjectCount, 0, 1_000_000_000);
    return new WorldOptions(
        scale,
        Objects.requireNonNullElse(storedObjectCount, (int) Math.round(2_000_000 * scale)),
        smallObjectCount,
        loadFactor,
        seed,
        BenchSupport.parseSeconds("--warm-up", warmUpSeconds),
        BenchSupport.parseSeconds("--duration", durationSeconds),
        faults,
        BenchSupport.parseSeconds("--fault-duration", faultSeconds));
  }

  private int printReport(WorldReport report) throws IOException {
    output.print(BenchSupport.JSON.valueToTree(report), WorldSummary.formatReport(report));
    if (reportFile != null) {
      BenchSupport.JSON.writeValue(reportFile.toFile(), report);
    }
    return report.violationCount() == 0 ? 0 : 1;
  }
}
