package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.zone.ZoneBenchmark;
import dev.leasehold.benchmark.zone.ZoneReport;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code leasehold bench zone}. */
@Command(
    name = "zone",
    description = "Measure players that move at 10 Hz and watch a spatial view.")
final class ZoneBenchCommand implements Callable<Integer> {
  @Option(
      names = "--players",
      paramLabel = "N",
      defaultValue = "2000",
      description = "Default: ${DEFAULT-VALUE}.")
  private int playerCount;

  @Option(
      names = "--npcs-per-player",
      paramLabel = "N",
      defaultValue = "3",
      description = "Default: ${DEFAULT-VALUE}.")
  private int npcsPerPlayer;

  @Option(names = "--crowd", description = "Put all entities in one 60 m square.")
  private boolean isCrowd;

  @Option(
      names = "--phases",
      paramLabel = "NAME",
      split = ",",
      defaultValue = "steady,zone-commands,flood,move,kill",
      description = "Default: ${DEFAULT-VALUE}.")
  private List<String> phaseNames = List.of();

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      defaultValue = "20",
      description = "Default: ${DEFAULT-VALUE}.")
  private double warmUpSeconds;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "10",
      description = "Length of each phase. Default: ${DEFAULT-VALUE}.")
  private double durationSeconds;

  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchSupport.requireInRange("--players", playerCount, 1, 60_000);
    BenchSupport.requireInRange("--npcs-per-player", npcsPerPlayer, 0, 100);
    var options =
        new ZoneBenchmark.Options(
            playerCount,
            npcsPerPlayer,
            isCrowd,
            BenchSupport.parseSeconds("--warm-up", warmUpSeconds),
            BenchSupport.parseSeconds("--duration", durationSeconds),
            phaseNames.stream().map(ZoneBenchCommand::parsePhase).toList());
    Consumer<String> progress = BenchSupport.createProgressPrinter(output);
    return BenchSupport.runOnTemporaryCluster(
        new BenchSupport.ClusterSettings(
            sizeOptions.toClusterSize(3), /* usesTls= */ false, /* usesZones= */ false, null),
        progress,
        cluster -> {
          ZoneReport report = new ZoneBenchmark(cluster, options, progress).run();
          output.print(BenchSupport.JSON.valueToTree(report), report.formatText());
          return report.violationCount() == 0 ? 0 : 1;
        });
  }

  private static ZoneBenchmark.Phase parsePhase(String name) {
    return Arrays.stream(ZoneBenchmark.Phase.values())
        .filter(phase -> phase.name().replace('_', '-').equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("--phases has the unknown name '" + name + "'"));
  }
}
