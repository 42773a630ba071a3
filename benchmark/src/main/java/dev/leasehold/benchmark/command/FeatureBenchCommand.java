package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.feature.FeatureBenchmark;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench width}. */
@Command(
    name = "width",
    description = "Time each feature at three sizes, through HTTP and WebSocket.")
final class FeatureBenchCommand implements Callable<Integer> {
  @Option(
      names = "--features",
      paramLabel = "NAME",
      split = ",",
      description = "Default: ${DEFAULT-VALUE}.")
  private List<String> featureNames = new ArrayList<>(FeatureBenchmark.listFeatureNames());

  @Option(
      names = "--sizes",
      paramLabel = "N",
      defaultValue = "3",
      description = "Measure only the N smallest sizes. Default: ${DEFAULT-VALUE}.")
  private int sizeCount;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "0.5",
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
    return BenchSupport.runOperationBenchmark(
        sizeOptions,
        output,
        (cluster, progress) ->
            new FeatureBenchmark(cluster, duration, progress).run(featureNames, sizeCount));
  }
}
