package dev.leasehold.benchmark.data;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.measure.ClusterSampler;
import dev.leasehold.benchmark.measure.PeakUsage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Imports a {@link DataSet} into an empty cluster, times the commands that handle all of it, and
 * checks their results. Each command is a process, so its time includes the JVM's start.
 */
public final class DataBenchmark {
  /** What can follow the import, in the order of execution. */
  public enum Operation {
    AUDIT,
    EXPORT,
    /** Also restores the backup into a second local cluster, which has one store node. */
    BACKUP,
    /** The first cut of {@code backup --follow}, and {@code inspect --at}. */
    ARCHIVE,
    /** A release with a migration. */
    DEPLOY,
    /** The same with {@code --check-all --dry-run}. */
    CHECK
  }

  /**
   * What to measure.
   *
   * @param launcher the {@code bin/leasehold} to measure
   * @param clusterArguments the options with which its commands select the cluster
   * @param directory an empty directory for the files
   */
  public record Options(
      DataSet objects,
      Set<Operation> operations,
      Path launcher,
      List<String> clusterArguments,
      Path directory) {}

  private static final long POLL_INTERVAL_MILLIS = 100;
  private static final int SAMPLED_OBJECT_COUNT = 100;

  private final TargetCluster cluster;
  private final ClusterSampler sampler;
  private final Options options;
  private final DataSet objects;
  private final Path directory;
  private final Consumer<String> progress;
  private final List<DataReport.Row> rows = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();

  public DataBenchmark(TargetCluster cluster, Options options, Consumer<String> progress) {
    this.cluster = cluster;
    this.sampler = new ClusterSampler(cluster);
    this.options = options;
    this.objects = options.objects();
    this.directory = options.directory();
    this.progress = progress;
  }

  public DataReport run() throws IOException, InterruptedException {
    if (cluster.getApi().hasRelease()) {
      throw new IllegalArgumentException("the cluster already has a world; use an empty one");
    }
    DataSet.writeWorld(directory.resolve("world-1"), 1);
    DataSet.writeWorld(directory.resolve("world-2"), 2);
    cluster.getAdminClient().deploy(directory.resolve("world-1"));
    Path input = directory.resolve("input.jsonl");
    objects.writeLines(input);
    long fileBytes = Files.size(input);
    long checksum = DataSet.computeChecksum(input);
    DataLimits limits = DataLimits.measureLimits(input);

    long storeCount =
        cluster.getRunningNodes().stream().filter(TargetCluster.Node::isStore).count();
    int copyCount = cluster.isLocal() ? Math.clamp(storeCount, 1, 3) : 1;
    JsonNode imported =
        timeCommand("import", limits.computeSeconds(copyCount), selectCluster("import", input));
    checkValue("imported objects", imported.path("importedCount").asLong(), objects.objectCount());
    Files.delete(input);

    Set<Operation> operations = options.operations();
    if (operations.contains(Operation.AUDIT)) {
      checkAudit(timeCommand("audit", limits.computeSeconds(0), selectCluster("audit")));
    }
    if (operations.contains(Operation.EXPORT)) {
      Path export = directory.resolve("export.jsonl");
      timeCommand("export", limits.computeSeconds(1), selectCluster("export", export));
      checkValue("the export's checksum", DataSet.computeChecksum(export), checksum);
      Files.delete(export);
    }
    if (operations.contains(Operation.BACKUP)) {
      measureBackup(limits);
    }
    if (operations.contains(Operation.ARCHIVE)) {
      measureArchive(limits);
    }
    Path nextWorld = directory.resolve("world-2");
    if (operations.contains(Operation.CHECK)) {
      timeCommand(
          "deploy --check-all",
          limits.computeSeconds(0),
          selectCluster("deploy", nextWorld, "--check-all", "--dry-run"));
    }
    if (operations.contains(Operation.DEPLOY)) {
      timeCommand("deploy", 0, selectCluster("deploy", nextWorld));
      checkLevels(cluster.getAdminClient(), 1);
    }
    return new DataReport(objects.objectCount(), fileBytes, rows, violations);
  }

  private void measureBackup(DataLimits limits) throws IOException, InterruptedException {
    Path backup = directory.resolve("backup");
    Path restored = directory.resolve("restored");
    String restoredOption = "--data-dir=" + restored;
    timeCommand("backup", limits.writeSeconds(), selectCluster("backup", backup));
    timeCommand(
        "restore", limits.writeSeconds(), List.of("restore", backup.toString(), restoredOption));
    PrivateFiles.deleteDirectory(backup);
    try {
      timeCommand(
          "its cluster up",
          limits.writeSeconds(),
          List.of("cluster", "up", "--stores=1", "--workers=1", "--port=0", restoredOption));
      checkAudit(
          timeCommand("its audit", limits.computeSeconds(0), List.of("audit", restoredOption)));
      checkLevels(LocalCluster.open(restored).createAdminClient(), 0);
    } finally {
      if (LocalCluster.exists(restored)) {
        LocalCluster.open(restored).close();
      }
    }
    PrivateFiles.deleteDirectory(restored);
  }

  private void measureArchive(DataLimits limits) throws IOException, InterruptedException {
    Path archive = directory.resolve("archive");
    timeCommand(
        "backup --follow", limits.writeSeconds(), selectCluster("backup", archive, "--follow"));
    int index = objects.objectCount() / 2;
    JsonNode object =
        timeCommand(
            "inspect --at",
            0,
            List.of("inspect", objects.formatId(index), "--at=latest", "--archive=" + archive));
    checkValue(
        "the archived level", object.at("/state/level").asLong(-1), DataSet.computeLevel(index));
    PrivateFiles.deleteDirectory(archive);
  }

  private void checkAudit(JsonNode report) {
    checkValue("audited objects", report.path("objectCount").asLong(), objects.objectCount());
    checkValue("audited items", report.path("itemCount").asLong(), objects.countItems());
    checkValue("audited gold", report.at("/balances/gold").asLong(), objects.sumGold());
  }

  /** The migration adds 1 to each level. */
  private void checkLevels(AdminClient client, int migrationCount)
      throws IOException, InterruptedException {
    for (int count = 0; count < SAMPLED_OBJECT_COUNT; count++) {
      int index = (int) (count * 1_000_003L % objects.objectCount());
      String objectId = objects.formatId(index);
      checkValue(
          "the level of " + objectId,
          client.call(objectId, "getLevel", Map.of(), null).path("result").asLong(-1),
          DataSet.computeLevel(index) + migrationCount);
    }
  }

  private void checkValue(String name, long actual, long expected) {
    if (actual != expected) {
      violations.add("%s: %d; expected %d".formatted(name, actual, expected));
    }
  }

  private List<String> selectCluster(Object... arguments) {
    List<String> command = new ArrayList<>();
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    command.addAll(options.clusterArguments());
    return command;
  }

  /** Returns the command's JSON output. One with {@code --follow} is ended after its first line. */
  private JsonNode timeCommand(String name, double limitSeconds, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(options.launcher().toString()));
    command.addAll(arguments);
    command.add("--json");
    Path outputFile = directory.resolve("output.json");
    Path errorFile =
        directory.resolve(name.toLowerCase(Locale.ROOT).replaceAll("\\W+", "-") + ".log");
    var builder =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile());
    if (cluster.getOtherInstallation() != null) {
      builder.environment().remove("LEASEHOLD_LIBRARY_DIR");
    }
    boolean follows = arguments.contains("--follow");
    PeakUsage usage = new PeakUsage(cluster, sampler);
    long startNanos = System.nanoTime();
    Process process = builder.start();
    double seconds;
    try {
      while (!process.waitFor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
          && !(follows && Files.size(outputFile) > 0)) {
        usage.takeSample(process.toHandle());
      }
      seconds = (System.nanoTime() - startNanos) / 1e9;
      if (!process.isAlive() && process.exitValue() != 0) {
        throw new IOException(
            "'%s' exited with %d: %s%s"
                .formatted(
                    String.join(" ", command),
                    process.exitValue(),
                    Files.readString(outputFile),
                    Files.readString(errorFile)));
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
    rows.add(new DataReport.Row(name, seconds, limitSeconds, usage.createSummary()));
    progress.accept(rows.getLast().formatText());
    return AdminClient.JSON.readTree(outputFile.toFile());
  }
}
