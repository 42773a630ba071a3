package dev.leasehold.benchmark.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.feature.OperationReport;
import dev.leasehold.cli.OutputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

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

  static final ObjectMapper JSON = new ObjectMapper();

  private BenchSupport() {}

  /** Runs {@code task} on a new cluster, whose files are deleted unless the task fails. */
  static int runOnTemporaryCluster(
      ClusterSize size, boolean usesTls, Consumer<String> progress, ClusterTask task)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("leasehold-bench-");
    int exitCode = runOnLocalCluster(directory, size, usesTls, progress, task);
    if (exitCode == 0) {
      PrivateFiles.deleteDirectory(directory);
    }
    return exitCode;
  }

  /**
   * Runs {@code task} on the cluster in {@code directory}; {@code size} and {@code usesTls} apply
   * to a new one.
   */
  static int runOnLocalCluster(
      Path directory,
      ClusterSize size,
      boolean usesTls,
      Consumer<String> progress,
      ClusterTask task)
      throws IOException, InterruptedException {
    boolean isNew = !LocalCluster.exists(directory);
    LocalCluster local =
        isNew ? LocalCluster.create(directory, size, 0) : LocalCluster.open(directory);
    if (isNew && usesTls) {
      local.enableTls();
    } else if (usesTls && local.findAuthorityFile() == null) {
      throw new IllegalArgumentException(
          "the cluster in " + directory + " was created without --tls");
    }
    progress.accept("Starting " + local.getNodes().size() + " nodes in " + directory);
    try (TargetCluster cluster = TargetCluster.start(local)) {
      return task.run(cluster);
    }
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
        sizeOptions.toClusterSize(3),
        /* usesTls= */ false,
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
