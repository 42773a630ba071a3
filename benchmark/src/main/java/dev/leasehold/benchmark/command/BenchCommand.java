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
import dev.leasehold.benchmark.load.SocketProvider;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.mesh.MeshWorkload;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.world.WorldWorkload;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.ExtensionCommand;
import dev.leasehold.cli.Installation;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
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
      FeatureBenchCommand.class,
      PlotCommand.class,
      RelayCommand.class,
      StoreBenchCommand.class
    })
public final class BenchCommand implements ExtensionCommand {
  /** The value of --workload. */
  enum WorkloadName {
    WORLD,
    MESH
  }

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      defaultValue = "world",
      description =
          "world: the example game. mesh: the same size without locality. Default: ${DEFAULT-VALUE}.")
  private WorkloadName workloadName = WorkloadName.WORLD;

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
          "Also write the JSON report to FILE, and its tables of where the time goes to FILE.md.")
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
      names = "--relays",
      paramLabel = "N",
      description = "Divide the players' connections among N processes of 'bench relay'.")
  private int relayCount;

  @Mixin private final RelayOptions relayOptions = new RelayOptions();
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
        cluster -> printReport(new WorldBenchmark(cluster, options, violations, progress).run());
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
        installationDirectory == null
                || Files.isSameFile(installationDirectory, Installation.getHomeDirectory())
            ? null
            : new OtherInstallation(
                installationDirectory, sizeOptions.formatArguments(defaultWorkerCount)));
  }

  private WorldOptions createOptions() {
    BenchSupport.requireInRange("--scale", scale, 0.001, 10);
    BenchSupport.requireInRange("--load-factor", loadFactor, 0.01, 20);
    BenchSupport.requireInRange("--relays", relayCount, 0, 100);
    return new WorldOptions(
        createWorkload(),
        describeRun(),
        scale,
        loadFactor,
        seed,
        BenchSupport.parseSeconds("--warm-up", warmUpSeconds),
        BenchSupport.parseSeconds("--duration", durationSeconds),
        faultOptions.getFaults(),
        faultOptions.getExternalFaults(),
        faultOptions.getFaultDuration(),
        faultOptions.getRepairDuration(),
        faultOptions.getBurstFactors(),
        relayCount == 0
            ? null
            : new SocketProvider.RemoteRelays(
                relayCount, relayOptions.getAddress(), relayOptions.getKeyFile()));
  }

  private Workload createWorkload() {
    BenchSupport.requireInRange("--small-objects", smallObjectCount, 0, 1_000_000_000);
    if (workloadName != WorkloadName.WORLD && smallObjectCount > 0) {
      throw new IllegalArgumentException("--small-objects needs --workload world");
    }
    int objectCount =
        Objects.requireNonNullElse(storedObjectCount, (int) Math.round(2_000_000 * scale));
    return switch (workloadName) {
      case WORLD -> new WorldWorkload(scale, objectCount, smallObjectCount);
      case MESH -> new MeshWorkload(scale, objectCount);
    };
  }

  private String describeRun() {
    String syncDelayMillis = System.getenv("SYNC_DELAY_MILLIS"); // Set by benchmark/delay-syncs.
    return "Workload "
        + workloadName.name().toLowerCase(Locale.ROOT)
        + (installationDirectory == null ? "" : " on " + installationDirectory)
        + (usesTls ? ", TLS" : "")
        + (syncDelayMillis == null ? "" : ", syncs +" + syncDelayMillis + " ms");
  }

  private int printReport(WorldReport report) throws IOException {
    output.print(BenchSupport.JSON.valueToTree(report), WorldSummary.formatReport(report));
    if (reportFile != null) {
      BenchSupport.JSON.writeValue(reportFile.toFile(), report);
      Files.writeString(
          Path.of(reportFile + ".md"), BreakdownMarkdown.formatBreakdown(report.breakdown()));
    }
    return report.violationCount() == 0 && report.failure() == null ? 0 : 1;
  }
}
