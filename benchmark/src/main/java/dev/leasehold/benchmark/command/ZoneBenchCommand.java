package dev.leasehold.benchmark.command;

import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.zone.ZoneBenchmark;
import dev.leasehold.benchmark.zone.ZoneReport;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
      description =
          "Of moves-only, steady, zone-commands, flood, slow-clients, move and kill. Default: all, or with --url, steady.")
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

  @Option(
      names = "--part",
      paramLabel = "I/N",
      defaultValue = "1/1",
      description =
          "With --url: connect the Ith Nth of the players, and wait for the N - 1 other processes.")
  private String part = "";

  @Option(
      names = "--beside-world",
      description =
          "With --url: deploy nothing, and begin when the load of 'bench --with-zones' does.")
  private boolean followsWorld;

  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final ClusterSizeOptions sizeOptions = new ClusterSizeOptions();
  @Mixin private final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchSupport.requireInRange("--players", playerCount, 1, 200_000);
    BenchSupport.requireInRange("--npcs-per-player", npcsPerPlayer, 0, 100);
    Matcher parts = Pattern.compile("([0-9]{1,3})/([0-9]{1,3})").matcher(part);
    if (!parts.matches()) {
      throw new IllegalArgumentException("--part ('" + part + "') must have the form I/N");
    }
    int partCount = Integer.parseInt(parts.group(2));
    int partNumber = Integer.parseInt(parts.group(1));
    BenchSupport.requireInRange("N of --part", partCount, 1, playerCount);
    BenchSupport.requireInRange("I of --part", partNumber, 1, partCount);
    boolean isRemote = clusterOptions.isSpecified();
    List<ZoneBenchmark.Phase> phases =
        !phaseNames.isEmpty()
            ? phaseNames.stream().map(ZoneBenchCommand::parsePhase).toList()
            : isRemote
                ? List.of(ZoneBenchmark.Phase.STEADY)
                : List.of(ZoneBenchmark.Phase.values());
    if (isRemote && phases.contains(ZoneBenchmark.Phase.KILL)) {
      throw new IllegalArgumentException("the phase kill needs the temporary cluster");
    } else if (!isRemote && (partCount > 1 || followsWorld)) {
      throw new IllegalArgumentException("--part and --beside-world need --url or --data-dir");
    }
    var options =
        new ZoneBenchmark.Options(
            playerCount,
            npcsPerPlayer,
            isCrowd,
            BenchSupport.parseSeconds("--warm-up", warmUpSeconds),
            BenchSupport.parseSeconds("--duration", durationSeconds),
            phases,
            partNumber - 1,
            partCount,
            followsWorld);
    Consumer<String> progress = BenchSupport.createProgressPrinter(output);
    BenchSupport.ClusterTask task =
        cluster -> {
          ZoneReport report = new ZoneBenchmark(cluster, options, progress).run();
          output.print(BenchSupport.JSON.valueToTree(report), report.formatText());
          return report.violationCount() == 0 ? 0 : 1;
        };
    return isRemote
        ? task.run(
            TargetCluster.connect(
                clusterOptions.createAdminClient(), clusterOptions.getCertificateAuthorityFile()))
        : BenchSupport.runOnTemporaryCluster(
            new BenchSupport.ClusterSettings(
                sizeOptions.toClusterSize(3), /* usesTls= */ false, /* usesZones= */ false, null),
            progress,
            task);
  }

  private static ZoneBenchmark.Phase parsePhase(String name) {
    return Arrays.stream(ZoneBenchmark.Phase.values())
        .filter(phase -> phase.name().replace('_', '-').equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("--phases has the unknown name '" + name + "'"));
  }
}
