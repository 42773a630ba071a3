package dev.leasehold.benchmark.command;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.benchmark.access.ClusterArguments;
import dev.leasehold.benchmark.access.OtherInstallation;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.data.DataBenchmark;
import dev.leasehold.benchmark.data.DataReport;
import dev.leasehold.benchmark.data.DataSet;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.Installation;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench data}. */
@Command(
    name = "data",
    description = {
      "Time import, audit, export, backup, restore and deploy, and check their results.",
      "The cluster is temporary unless --data-dir names a new directory, or --url a running cluster"
          + " without a world. The limit is this machine's time to tokenize the objects' JSON on all"
          + " processors, or to write and sync it."
    })
final class DataBenchCommand implements Callable<Integer> {
  private static final int DEFAULT_WORKER_COUNT = 3;

  @Option(
      names = "--objects",
      paramLabel = "N",
      defaultValue = "100000",
      description = "Rounded down to a multiple of 10. Default: ${DEFAULT-VALUE}.")
  private int objectCount;

  @Option(
      names = "--state-bytes",
      paramLabel = "N",
      defaultValue = "100",
      description = "The length of each state as JSON. Default: ${DEFAULT-VALUE}.")
  private int stateBytes;

  @Option(
      names = "--operations",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "audit,export,backup,archive,deploy",
      description =
          "What follows the import. backup includes a restore on this machine, and check is 'deploy --check-all'. Default: ${DEFAULT-VALUE}.")
  private List<DataBenchmark.Operation> operations = new ArrayList<>();

  @Option(
      names = "--installation",
      paramLabel = "DIR",
      description = "Measure the version whose bin/leasehold is in DIR.")
  private @Nullable Path installationDirectory;

  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchSupport.requireInRange("--objects", objectCount, DataSet.GROUP_SIZE, 100_000_000);
    BenchSupport.requireInRange("--state-bytes", stateBytes, 40, 1 << 20);
    Consumer<String> progress = BenchSupport.createProgressPrinter(output);
    BenchSupport.ClusterTask task = cluster -> runBenchmark(cluster, progress);
    var settings =
        new BenchSupport.ClusterSettings(
            sizeOptions.toClusterSize(DEFAULT_WORKER_COUNT),
            /* usesTls= */ false,
            /* usesZones= */ false,
            installationDirectory == null
                ? null
                : new OtherInstallation(
                    installationDirectory, sizeOptions.formatArguments(DEFAULT_WORKER_COUNT)));
    if (!clusterOptions.isSpecified()) {
      return BenchSupport.runOnTemporaryCluster(settings, progress, task);
    }
    if (clusterOptions.isLocal()) {
      return BenchSupport.runOnLocalCluster(
          Objects.requireNonNull(clusterOptions.getDataDirectory()), settings, progress, task);
    }
    if (installationDirectory != null) {
      throw new IllegalArgumentException("--installation needs a local cluster, not --url");
    }
    return task.run(
        TargetCluster.connect(
            clusterOptions.createAdminClient(), clusterOptions.getCertificateAuthorityFile()));
  }

  private int runBenchmark(TargetCluster cluster, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("leasehold-bench-data-");
    try {
      var options =
          new DataBenchmark.Options(
              new DataSet(objectCount - objectCount % DataSet.GROUP_SIZE, stateBytes),
              Set.copyOf(operations),
              Objects.requireNonNullElseGet(installationDirectory, Installation::getHomeDirectory)
                  .resolve("bin/leasehold"),
              ClusterArguments.formatArguments(cluster, directory),
              directory);
      DataReport report = new DataBenchmark(cluster, options, progress).run();
      output.print(BenchSupport.JSON.valueToTree(report), report.formatText());
      return report.violations().isEmpty() ? 0 : 1;
    } finally {
      PrivateFiles.deleteDirectory(directory);
    }
  }
}
