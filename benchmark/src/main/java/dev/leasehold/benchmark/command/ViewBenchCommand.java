package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.feature.ViewBenchmark;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench views}. */
@Command(
    name = "views",
    description = "Measure a guild's calls with and without watchers, and the time to a patch.")
final class ViewBenchCommand implements Callable<Integer> {
  @Option(
      names = "--members",
      paramLabel = "N",
      defaultValue = "500",
      description =
          "Members of the busy guild, each of which watches it. Default: ${DEFAULT-VALUE}.")
  private int memberCount;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      defaultValue = "64",
      description = "Calls in flight. Default: ${DEFAULT-VALUE}.")
  private int concurrency;

  @Option(
      names = "--repetitions",
      paramLabel = "N",
      defaultValue = "3",
      description =
          "Alternations of unwatched and watched calls for each view. Default: ${DEFAULT-VALUE}.")
  private int repetitionCount;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "3",
      description = "Length of each measurement. Default: ${DEFAULT-VALUE}.")
  private double durationSeconds;

  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchSupport.requireInRange("--members", memberCount, 1, 10_000);
    BenchSupport.requireInRange("--concurrency", concurrency, 1, 10_000);
    BenchSupport.requireInRange("--repetitions", repetitionCount, 1, 100);
    var options =
        new ViewBenchmark.Options(
            memberCount,
            concurrency,
            repetitionCount,
            BenchSupport.parseSeconds("--duration", durationSeconds));
    return BenchSupport.runOperationBenchmark(
        sizeOptions,
        output,
        (cluster, progress) -> new ViewBenchmark(cluster, options, progress).run());
  }
}
