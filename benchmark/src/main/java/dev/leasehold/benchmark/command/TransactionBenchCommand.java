package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.feature.TransactionBenchmark;
import dev.leasehold.benchmark.feature.TransactionBenchmark.Scenario;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench transactions}. */
@Command(
    name = "transactions",
    description = "Measure payments of plain state, with and without a hot object.")
final class TransactionBenchCommand implements Callable<Integer> {
  @Option(
      names = "--scenarios",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "uniform,initiator,participant,participants",
      description = "Default: ${DEFAULT-VALUE}.")
  private List<Scenario> scenarios = new ArrayList<>();

  @Option(
      names = "--accounts",
      paramLabel = "N",
      defaultValue = "100000",
      description = "Default: ${DEFAULT-VALUE}.")
  private int accountCount;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      split = ",",
      defaultValue = "1,1024",
      description = "Calls in flight without a hot participant. Default: ${DEFAULT-VALUE}.")
  private List<Integer> concurrencyLevels = new ArrayList<>();

  @Option(
      names = "--contenders",
      paramLabel = "N",
      defaultValue = "32",
      description = "Callers that contend for the hot participant. Default: ${DEFAULT-VALUE}.")
  private int contenderCount;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "6",
      description = "Length of each measurement. Default: ${DEFAULT-VALUE}.")
  private double durationSeconds;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      defaultValue = "10",
      description = "Unmeasured load before each scenario. Default: ${DEFAULT-VALUE}.")
  private double warmUpSeconds;

  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Selects the accounts. Default: ${DEFAULT-VALUE}.")
  private long seed;

  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchSupport.requireInRange("--contenders", contenderCount, 1, 10_000);
    BenchSupport.requireInRange("--accounts", accountCount, contenderCount + 2, 10_000_000);
    concurrencyLevels.forEach(
        level -> BenchSupport.requireInRange("--concurrency", level, 1, 10_000));
    var options =
        new TransactionBenchmark.Options(
            scenarios,
            accountCount,
            concurrencyLevels,
            contenderCount,
            BenchSupport.parseSeconds("--duration", durationSeconds),
            BenchSupport.parseSeconds("--warm-up", warmUpSeconds),
            seed);
    return BenchSupport.runOperationBenchmark(
        sizeOptions,
        output,
        (cluster, progress) -> new TransactionBenchmark(cluster, options, progress).run());
  }
}
