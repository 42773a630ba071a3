package dev.leasehold.benchmark;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.benchmark.access.ClusterArguments;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.cli.Installation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Adds one cut per phase to a temporary archive, which is deleted when the JVM exits. */
final class ArchivePlans {
  private final TargetCluster cluster;
  private final Consumer<String> progress;
  private @Nullable Path directory;

  ArchivePlans(TargetCluster cluster, Consumer<String> progress) {
    this.cluster = cluster;
    this.progress = progress;
  }

  PhasePlan planCut() {
    return new PhasePlan(_ -> archiveCut());
  }

  private void archiveCut() throws IOException, InterruptedException {
    if (directory == null) {
      directory = createTemporaryDirectory();
    }
    List<String> command = new ArrayList<>();
    command.add(Installation.getHomeDirectory().resolve("bin/leasehold").toString());
    command.addAll(List.of("backup", directory.resolve("archive").toString(), "--follow"));
    command.addAll(ClusterArguments.formatArguments(cluster, directory));
    Process follower =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try (BufferedReader output = follower.inputReader()) {
      String result = output.readLine();
      if (result == null) {
        throw new IOException("'backup --follow' exited with " + follower.waitFor());
      }
      progress.accept(result);
    } finally {
      follower.destroyForcibly().waitFor();
    }
  }

  private static Path createTemporaryDirectory() throws IOException {
    Path created = Files.createTempDirectory("leasehold-bench-archive-");
    Runnable deleteFiles =
        () -> {
          try {
            PrivateFiles.deleteDirectory(created);
          } catch (IOException error) {
            throw new UncheckedIOException(error);
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(deleteFiles));
    return created;
  }
}
