package dev.leasehold.admin.cluster;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.machine.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The operating system process of one local node. It is found through a PID file, so it can be
 * controlled by a later command than the one that started it.
 */
final class NodeProcess {
  private static final String MAIN_CLASS = "dev.leasehold.cli.Main";
  private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(10);

  private final LocalNode node;
  private final Path pidFile;
  private final Path logFile;

  /** The first JVM argument. It prevents a signal to another process that reuses the PID. */
  private final String marker;

  NodeProcess(Path clusterDirectory, LocalNode node) {
    this.node = node;
    pidFile = clusterDirectory.resolve("run").resolve(node.name() + ".pid");
    logFile = clusterDirectory.resolve("logs").resolve(node.name() + ".log");
    marker = "-Dleasehold.node=" + node.name() + "@" + clusterDirectory.toUri().toASCIIString();
  }

  Path getLogFile() {
    return logFile;
  }

  /**
   * Uses the launcher's jars if it exported their directory, and otherwise this process's class
   * path.
   */
  void start(List<String> jvmOptions, List<String> arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(marker);
    String libraryDirectory = System.getenv("LEASEHOLD_LIBRARY_DIR");
    command.addAll(jvmOptions);
    command.add(MAIN_CLASS);
    command.addAll(arguments);
    Files.createDirectories(pidFile.resolveSibling(""));
    Files.createDirectories(logFile.resolveSibling(""));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .redirectErrorStream(true);
    builder
        .environment()
        .put(
            "CLASSPATH",
            libraryDirectory == null
                ? System.getProperty("java.class.path")
                : libraryDirectory + "/*");
    if (node.role() == NodeRole.STORE) {
      // The last value of a tunable applies.
      builder
          .environment()
          .merge(
              "GLIBC_TUNABLES",
              readStoreTunables(),
              (inherited, defaults) -> defaults + ":" + inherited);
    }
    Process process = builder.start();
    PrivateFiles.write(pidFile, Long.toString(process.pid()));
    // start() can return during exec, while the command line is empty and find() reports an exit.
    Polling.waitUntil(
        EXEC_TIMEOUT, Duration.ofMillis(1), () -> !process.isAlive() || find().isPresent());
  }

  private static String readStoreTunables() throws IOException {
    return Files.readAllLines(
            Path.of(System.getProperty("leasehold.home", ""), "bin", "store-malloc.options"))
        .stream()
        .filter(line -> line.startsWith("glibc"))
        .collect(Collectors.joining(":"));
  }

  /** Returns the process if it is running or paused. */
  Optional<ProcessHandle> find() throws IOException {
    try {
      return ProcessHandle.of(Long.parseLong(PrivateFiles.read(pidFile)))
          .filter(process -> process.info().commandLine().orElse("").contains(marker + " "));
    } catch (NoSuchFileException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** Sends {@code signal}, such as {@code STOP}, for which Java has no method. */
  void sendSignal(String signal) throws IOException, InterruptedException {
    long pid = find().orElseThrow(() -> new IOException(node.name() + " is not running")).pid();
    if (new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + pid).start().waitFor() != 0) {
      throw new IOException("cannot send SIG%s to %s (pid %d)".formatted(signal, node.name(), pid));
    }
  }

  /**
   * Returns whether {@code process} ended in time. The kernel clears the command line before it
   * closes sockets and file locks, and an unreaped process counts as alive, so the port decides.
   */
  boolean waitForExit(ProcessHandle process, Duration timeout) throws IOException {
    return Polling.waitUntil(
        timeout,
        Duration.ofMillis(10),
        () -> !process.isAlive() || (find().isEmpty() && Ports.isFree(node.port())));
  }

  /** Returns the end of the log, for an error message. */
  String readLogTail() throws IOException {
    try (var input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(0, Files.size(logFile) - 2000));
      return new String(input.readNBytes(2000), StandardCharsets.UTF_8).strip();
    }
  }
}
