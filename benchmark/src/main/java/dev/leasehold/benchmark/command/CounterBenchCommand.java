package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.feature.CounterBenchmark;
import dev.leasehold.benchmark.feature.CounterBenchmark.Scenario;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench counter}. */
@Command(
    name = "counter",
    description = "Measure HTTP calls, a chain of 5 and ticks on counters with 1 KiB of state.")
final class CounterBenchCommand implements Callable<Integer> {
  @Option(
      names = "--scenarios",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "calls,hot,chain,ticks",
      description = "Default: ${DEFAULT-VALUE}.")
  private List<Scenario> scenarios = new ArrayList<>();

  @Option(
      names = "--objects",
      paramLabel = "N",
      defaultValue = "10000",
      description = "Objects that take calls. Default: ${DEFAULT-VALUE}.")
  private int objectCount;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      split = ",",
      defaultValue = "64,512",
      description = "Calls in flight. Default: ${DEFAULT-VALUE}.")
  private List<Integer> concurrencyLevels = new ArrayList<>();

  @Option(
      names = "--ticking-objects",
      paramLabel = "N",
      split = ",",
      defaultValue = "1000,30000",
      description = "Numbers of ticking objects. Default: ${DEFAULT-VALUE}.")
  private List<Integer> tickingObjectCounts = new ArrayList<>();

  @Option(
      names = "--chain-rate",
      paramLabel = "F",
      defaultValue = "5",
      description = "Chains per second. Default: ${DEFAULT-VALUE}.")
  private double chainsPerSecond;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "6",
      description = "Length of each measurement. Default: ${DEFAULT-VALUE}.")
  private double durationSeconds;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "Unmeasured load before each scenario, for JIT compilation. Default: the duration.")
  private @Nullable Double warmUpSeconds;

  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Selects the keys. Default: ${DEFAULT-VALUE}.")
  private long seed;

  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchSupport.requireInRange("--objects", objectCount, 5, 10_000_000);
    BenchSupport.requireInRange("--chain-rate", chainsPerSecond, 1, 100_000);
    concurrencyLevels.forEach(
        level -> BenchSupport.requireInRange("--concurrency", level, 1, 10_000));
    tickingObjectCounts.forEach(
        count -> BenchSupport.requireInRange("--ticking-objects", count, 1, 10_000_000));
    var options =
        new CounterBenchmark.Options(
            scenarios,
            objectCount,
            concurrencyLevels,
            tickingObjectCounts,
            chainsPerSecond,
            BenchSupport.parseSeconds("--duration", durationSeconds),
            BenchSupport.parseSeconds(
                "--warm-up", Objects.requireNonNullElse(warmUpSeconds, durationSeconds)),
            seed);
    return BenchSupport.runOperationBenchmark(
        sizeOptions,
        output,
        (cluster, progress) -> new CounterBenchmark(cluster, options, progress).run());
  }
}
