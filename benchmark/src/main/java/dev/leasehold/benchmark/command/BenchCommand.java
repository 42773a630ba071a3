package dev.leasehold.benchmark.command;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.Fault;
import dev.leasehold.benchmark.WorldBenchmark;
import dev.leasehold.benchmark.WorldOptions;
import dev.leasehold.benchmark.WorldReport;
import dev.leasehold.benchmark.WorldSummary;
import dev.leasehold.benchmark.access.OtherInstallation;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.breakdown.BreakdownMarkdown;
import dev.leasehold.benchmark.generator.GeneratorSource;
import dev.leasehold.benchmark.generator.WorkloadDefinition;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.Partition;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.ExtensionCommand;
import dev.leasehold.cli.Installation;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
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
      "Put a benchmark world under load and check every answer.",
      "Scale 1 is 2,000,000 objects with 150,000 ticks, 200,000 object calls and 40,000 commands a"
          + " second. The cluster is temporary unless --data-dir names a directory, which is created"
          + " if needed and can be used again, or --url names a running cluster with no other world."
    },
    subcommands = {
      CounterBenchCommand.class,
      TransactionBenchCommand.class,
      ViewBenchCommand.class,
      OverloadBenchCommand.class,
      ZoneBenchCommand.class,
      FeatureBenchCommand.class,
      PlotCommand.class,
      GeneratorCommand.class,
      DataBenchCommand.class,
      StoreBenchCommand.class
    })
public final class BenchCommand implements ExtensionCommand {
  private static final int MAX_GENERATOR_COUNT = 200;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      defaultValue = "world",
      description =
          "world: the example game. mesh: the same size without locality. trade: the mesh, with exchanges of inactive items and longer chains. Default: ${DEFAULT-VALUE}.")
  private WorkloadDefinition.Name workloadName = WorkloadDefinition.Name.WORLD;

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
      description =
          "Also write the JSON report to FILE, its summary to FILE.txt, and its tables of where the"
              + " time goes to FILE.md: when the load ends, and again after the final check.")
  private @Nullable Path reportFile;

  @Option(
      names = "--tls",
      description = "In a new cluster, use TLS between nodes and with clients.")
  private boolean usesTls;

  @Option(
      names = "--installation",
      paramLabel = "DIR",
      description = "Run the local nodes of the version in DIR, with its JVM options and defaults.")
  private @Nullable Path installationDirectory;

  @Option(
      names = "--generators",
      paramLabel = "N",
      description =
          "Divide the players among N processes: of 'bench generator' with --generator-address, and"
              + " otherwise on this machine. Default: as many as the players' sockets need.")
  private @Nullable Integer generatorCount;

  @Option(
      names = "--partition-keys",
      description =
          "Give the objects of each district a partition key. Players then travel between districts.")
  private boolean usesPartitionKeys;

  @Option(
      names = "--with-zones",
      description = "Also deploy the scripts that 'bench zone --beside-world' needs.")
  private boolean hasZones;

  @Mixin private final GeneratorOptions generatorOptions = new GeneratorOptions();
  @Mixin private final FaultOptions faultOptions = new FaultOptions();
  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    WorldOptions options = createOptions();
    Consumer<String> progress = BenchSupport.createProgressPrinter(output);
    Path logDirectory =
        reportFile == null
            ? Path.of(System.getProperty("java.io.tmpdir"))
            : reportFile.toAbsolutePath().resolveSibling("");
    var violations = new Violations(new ViolationLog(logDirectory, progress));
    BenchSupport.ClusterTask task =
        cluster ->
            printReport(
                new WorldBenchmark(cluster, options, violations, progress)
                    .run(this::writeReportFiles));
    if (!clusterOptions.isSpecified()) {
      return BenchSupport.runOnTemporaryCluster(createClusterSettings(), progress, task);
    }
    if (clusterOptions.isLocal()) {
      return BenchSupport.runOnLocalCluster(
          requireNonNull(clusterOptions.getDataDirectory()),
          createClusterSettings(),
          progress,
          task);
    }
    if (installationDirectory != null || options.faults().stream().anyMatch(Fault::sendsSignals)) {
      throw new IllegalArgumentException(
          "--installation and faults that stop nodes need a local cluster; with --url, use --external-fault");
    }
    return task.run(
        TargetCluster.connect(
            clusterOptions.createAdminClient(), clusterOptions.getCertificateAuthorityFile()));
  }

  private BenchSupport.ClusterSettings createClusterSettings() throws IOException {
    int defaultWorkerCount = (int) Math.max(3, Math.round(20 * scale));
    return new BenchSupport.ClusterSettings(
        sizeOptions.toClusterSize(defaultWorkerCount),
        usesTls,
        faultOptions.getFaults().stream().anyMatch(Fault::needsZones),
        installationDirectory == null
                || Files.isSameFile(installationDirectory, Installation.getHomeDirectory())
            ? null
            : new OtherInstallation(
                installationDirectory, sizeOptions.formatArguments(defaultWorkerCount)));
  }

  private WorldOptions createOptions() {
    BenchSupport.requireInRange("--scale", scale, 0.001, 10);
    BenchSupport.requireInRange("--load-factor", loadFactor, 0.01, 20);
    WorkloadDefinition definition = createDefinition();
    Workload workload = definition.createWorkload();
    int count =
        Objects.requireNonNullElse(
            generatorCount, GeneratorSource.computeDefaultCount(workload.getPlayerCount()));
    BenchSupport.requireInRange(
        "--generators",
        count,
        1,
        Math.min(
            MAX_GENERATOR_COUNT,
            Math.ceilDiv(workload.getPlayerCount(), Partition.PLAYERS_PER_GROUP)));
    if (generatorOptions.isSpecified() && generatorCount == null) {
      throw new IllegalArgumentException(
          "--generator-address and --generator-key-file need --generators");
    }
    return new WorldOptions(
        definition,
        workload,
        describeRun(),
        hasZones,
        loadFactor,
        seed,
        BenchSupport.parseSeconds("--warm-up", warmUpSeconds),
        BenchSupport.parseSeconds("--duration", durationSeconds),
        faultOptions.getFaults(),
        faultOptions.getExternalFaults(),
        faultOptions.getFaultDuration(),
        faultOptions.getRepairDuration(),
        faultOptions.getBurstFactors(),
        count,
        generatorOptions.isSpecified()
            ? new GeneratorSource.Remote(
                generatorOptions.getAddress(), generatorOptions.getKeyFile())
            : null);
  }

  private WorkloadDefinition createDefinition() {
    BenchSupport.requireInRange("--small-objects", smallObjectCount, 0, 1_000_000_000);
    if (workloadName != WorkloadDefinition.Name.WORLD
        && (smallObjectCount > 0 || usesPartitionKeys)) {
      throw new IllegalArgumentException(
          "--small-objects and --partition-keys need --workload world");
    }
    int objectCount =
        Objects.requireNonNullElse(storedObjectCount, (int) Math.round(2_000_000 * scale));
    return new WorkloadDefinition(
        workloadName, scale, objectCount, smallObjectCount, usesPartitionKeys);
  }

  private String describeRun() {
    String syncDelayMillis = System.getenv("SYNC_DELAY_MILLIS"); // Set by benchmark/delay-syncs.
    return "Workload "
        + workloadName.name().toLowerCase(Locale.ROOT)
        + (installationDirectory == null ? "" : " on " + installationDirectory)
        + (usesPartitionKeys ? " with partition keys" : "")
        + (usesTls ? ", TLS" : "")
        + (syncDelayMillis == null ? "" : ", syncs +" + syncDelayMillis + " ms");
  }

  private int printReport(WorldReport report) throws IOException {
    output.print(BenchSupport.JSON.valueToTree(report), WorldSummary.formatReport(report));
    writeReportFiles(report);
    return report.violationCount() == 0 && report.failure() == null ? 0 : 1;
  }

  private void writeReportFiles(WorldReport report) {
    if (reportFile == null) {
      return;
    }
    try {
      BenchSupport.JSON.writeValue(reportFile.toFile(), report);
      Files.writeString(
          Path.of(reportFile + ".md"), BreakdownMarkdown.formatBreakdown(report.breakdown()));
      Files.writeString(Path.of(reportFile + ".txt"), WorldSummary.formatReport(report) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
