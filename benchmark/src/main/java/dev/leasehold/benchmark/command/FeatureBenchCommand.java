package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.feature.FeatureBenchmark;
import dev.leasehold.benchmark.feature.FeatureReport;
import dev.leasehold.benchmark.feature.client.Transport;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench width}. */
@Command(
    name = "width",
    description =
        "Time each feature at three sizes, through HTTP, WebSocket and the client libraries.")
final class FeatureBenchCommand implements Callable<Integer> {
  @Option(
      names = "--features",
      paramLabel = "NAME",
      split = ",",
      description = "Default: ${DEFAULT-VALUE}.")
  private List<String> featureNames = new ArrayList<>(FeatureBenchmark.listFeatureNames());

  @Option(
      names = "--transports",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "http,ws,java",
      description =
          "Default: ${DEFAULT-VALUE}. In a checkout, also typescript (with Node.js) and csharp (with Mono).")
  private List<Transport> transports = List.of();

  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Selects the payloads, keys and object IDs. Default: ${DEFAULT-VALUE}.")
  private long seed;

  @Option(
      names = "--sizes",
      paramLabel = "N",
      defaultValue = "3",
      description = "Measure only the N smallest sizes. Default: ${DEFAULT-VALUE}.")
  private int sizeCount;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "0.2",
      description = "Length of each measurement. Default: ${DEFAULT-VALUE}.")
  private double durationSeconds;

  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!FeatureBenchmark.listFeatureNames().containsAll(featureNames)) {
      throw new IllegalArgumentException(
          "--features " + featureNames + " must be among " + FeatureBenchmark.listFeatureNames());
    }
    BenchSupport.requireInRange("--sizes", sizeCount, 1, 3);
    Duration duration = BenchSupport.parseSeconds("--duration", durationSeconds);
    var options = new FeatureBenchmark.Options(featureNames, transports, sizeCount, duration, seed);
    Consumer<String> progress = BenchSupport.createProgressPrinter(output);
    return BenchSupport.runOnTemporaryCluster(
        new BenchSupport.ClusterSettings(
            sizeOptions.toClusterSize(3), /* usesTls= */ false, /* usesZones= */ false, null),
        progress,
        cluster -> {
          FeatureReport report = new FeatureBenchmark(cluster, options, progress).run();
          output.print(BenchSupport.JSON.valueToTree(report), report.formatText());
          return report.violationCount() == 0 ? 0 : 1;
        });
  }
}
