package dev.leasehold.benchmark.access;

import dev.leasehold.admin.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Another version of Leasehold, which is used through its own command line. Its nodes therefore
 * have that version's jars, JVM options and defaults.
 *
 * @param home the directory that contains its {@code bin/leasehold}
 * @param sizeArguments the options of {@code cluster up} that size a new cluster
 */
public record OtherInstallation(Path home, List<String> sizeArguments) {
  /** Creates the cluster if needed, starts its missing nodes and waits until they serve. */
  void startCluster(Path directory) throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of("cluster", "up", "--port=0"));
    if (!LocalCluster.exists(directory)) {
      arguments.addAll(sizeArguments);
    }
    runCommand(directory, arguments);
  }

  void importFile(Path directory, Path file) throws IOException, InterruptedException {
    runCommand(directory, List.of("import", file.toString()));
  }

  private void runCommand(Path directory, List<String> arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(home.resolve("bin/leasehold").toString()));
    command.addAll(arguments);
    command.add("--data-dir=" + directory);
    var builder =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().remove("LEASEHOLD_LIBRARY_DIR");
    int exitCode = builder.start().waitFor();
    if (exitCode != 0) {
      throw new IOException("'" + String.join(" ", command) + "' exited with " + exitCode);
    }
  }
}
