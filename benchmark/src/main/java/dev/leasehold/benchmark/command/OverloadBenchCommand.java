package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.access.OtherInstallation;
import dev.leasehold.benchmark.overload.OverloadBenchmark;
import dev.leasehold.benchmark.overload.OverloadBenchmark.Scenario;
import dev.leasehold.benchmark.overload.OverloadReport;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench overload}. */
@Command(
    name = "overload",
    description =
        "Offer multiples of the capacity, with resends, and measure goodput and recovery.")
final class OverloadBenchCommand implements Callable<Integer> {
  private static final int DEFAULT_WORKER_COUNT = 3;

  @Option(
      names = "--scenarios",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "executors,hub,messages",
      description = "What the commands saturate. Default: ${DEFAULT-VALUE}.")
  private List<Scenario> scenarios = new ArrayList<>();

  @Option(
      names = "--load-factors",
      paramLabel = "F",
      split = ",",
      defaultValue = "3,10",
      description = "Multiples of the peak goodput. Default: ${DEFAULT-VALUE}.")
  private List<Double> loadFactors = new ArrayList<>();

  @Option(
      names = "--players",
      paramLabel = "N",
      defaultValue = "2000",
      description = "Each has a connection and an object. Default: ${DEFAULT-VALUE}.")
  private int playerCount;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "15",
      description = "Length of each overload. Default: ${DEFAULT-VALUE}.")
  private double durationSeconds;

  @Option(
      names = "--installation",
      paramLabel = "DIR",
      description = "Run the nodes of the version in DIR.")
  private @Nullable Path installationDirectory;

  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchSupport.requireInRange("--players", playerCount, 2, 10_000);
    loadFactors.forEach(factor -> BenchSupport.requireInRange("--load-factors", factor, 1, 100));
    var options =
        new OverloadBenchmark.Options(
            scenarios,
            loadFactors,
            playerCount,
            BenchSupport.parseSeconds("--duration", durationSeconds));
    Consumer<String> progress = BenchSupport.createProgressPrinter(output);
    return BenchSupport.runOnTemporaryCluster(
        new BenchSupport.ClusterSettings(
            sizeOptions.toClusterSize(DEFAULT_WORKER_COUNT),
            /* usesTls= */ false,
            /* usesZones= */ false,
            installationDirectory == null
                ? null
                : new OtherInstallation(
                    installationDirectory, sizeOptions.formatArguments(DEFAULT_WORKER_COUNT))),
        progress,
        cluster -> {
          OverloadReport report = new OverloadBenchmark(cluster, options, progress).run();
          output.print(BenchSupport.JSON.valueToTree(report), report.formatText());
          return report.violationCount() == 0 ? 0 : 1;
        });
  }
}
