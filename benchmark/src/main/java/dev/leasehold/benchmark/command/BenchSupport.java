package dev.leasehold.benchmark.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.StartupCaches;
import dev.leasehold.benchmark.access.OtherInstallation;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.access.Zones;
import dev.leasehold.benchmark.feature.OperationReport;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the benchmark commands share. */
final class BenchSupport {
  /** A benchmark that returns the command's exit code. */
  interface ClusterTask {
    int run(TargetCluster cluster) throws IOException, InterruptedException;
  }

  /** A benchmark that times single kinds of operation. */
  interface OperationBenchmark {
    OperationReport run(TargetCluster cluster, Consumer<String> progress) throws IOException;
  }

  /**
   * How a local cluster is started. {@code size} and {@code usesTls} apply to a new one.
   *
   * @param installation null for this installation
   */
  record ClusterSettings(
      ClusterSize size,
      boolean usesTls,
      boolean usesZones,
      @Nullable OtherInstallation installation) {}

  static final ObjectMapper JSON = new ObjectMapper();

  private BenchSupport() {}

  /** Runs {@code task} on a new cluster, whose files are deleted unless the task fails. */
  static int runOnTemporaryCluster(
      ClusterSettings settings, Consumer<String> progress, ClusterTask task)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("leasehold-bench-");
    int exitCode = runOnLocalCluster(directory, settings, progress, task);
    if (exitCode == 0) {
      PrivateFiles.deleteDirectory(directory);
    }
    return exitCode;
  }

  /** Runs {@code task} on the cluster in {@code directory}, which is created if needed. */
  static int runOnLocalCluster(
      Path directory, ClusterSettings settings, Consumer<String> progress, ClusterTask task)
      throws IOException, InterruptedException {
    progress.accept("Starting the nodes in " + directory);
    try (TargetCluster cluster = startCluster(directory, settings, progress)) {
      return task.run(cluster);
    }
  }

  private static TargetCluster startCluster(
      Path directory, ClusterSettings settings, Consumer<String> progress)
      throws IOException, InterruptedException {
    boolean isNew = !LocalCluster.exists(directory);
    if (settings.usesTls() && isNew) {
      LocalCluster.createCertificates(directory);
    } else if (settings.usesTls() && LocalCluster.open(directory).findAuthorityFile() == null) {
      throw new IllegalArgumentException(
          "the cluster in " + directory + " was created without --tls");
    }
    if (settings.installation() != null) {
      return TargetCluster.start(settings.installation(), directory);
    }
    LocalCluster local =
        isNew ? LocalCluster.create(directory, settings.size(), 0) : LocalCluster.open(directory);
    if (settings.usesZones()) {
      Zones.assignZones(local);
    }
    StartupCaches.locateCaches().trainIfWorthwhile(local, progress);
    return TargetCluster.start(local);
  }

  /** Returns a printer of lines to standard error, each with the seconds since this call. */
  static Consumer<String> createProgressPrinter(OutputOptions output) {
    long startNanos = System.nanoTime();
    return line ->
        output
            .getErrorWriter()
            .printf(
                "[%3d s] %s%n",
                TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos), line)
            .flush();
  }

  /** Runs {@code benchmark} on a temporary cluster, prints its report and returns the exit code. */
  static int runOperationBenchmark(
      ClusterSizeOptions sizeOptions, OutputOptions output, OperationBenchmark benchmark)
      throws IOException, InterruptedException {
    Consumer<String> progress = createProgressPrinter(output);
    return runOnTemporaryCluster(
        new ClusterSettings(
            sizeOptions.toClusterSize(3), /* usesTls= */ false, /* usesZones= */ false, null),
        progress,
        cluster -> {
          OperationReport report = benchmark.run(cluster, progress);
          output.print(JSON.valueToTree(report), report.formatText());
          return report.violationCount() == 0 ? 0 : 1;
        });
  }

  static Duration parseSeconds(String option, double seconds) {
    requireInRange(option, seconds, 0.001, 86_400);
    return Duration.ofMillis(Math.round(seconds * 1000));
  }

  static void requireInRange(String option, Number value, Number min, Number max) {
    if (!(value.doubleValue() >= min.doubleValue() && value.doubleValue() <= max.doubleValue())) {
      throw new IllegalArgumentException(
          "%s (%s) must be between %s and %s".formatted(option, value, min, max));
    }
  }
}
