package dev.leasehold.cli.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.admin.client.WorldFiles;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.EmbeddedNodesLock;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.admin.data.Restorer;
import dev.leasehold.cli.ClusterOptions;
import dev.leasehold.cli.Installation;
import dev.leasehold.cli.Table;
import dev.leasehold.cli.UpgradeOptions;
import dev.leasehold.cli.cluster.DirectoryLock;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.server.WorkerProcess;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.machine.Ports;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "dev",
    description =
        "Run a world in one process with an embedded store, and redeploy it on every save.")
public final class DevCommand implements Callable<Integer> {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

  @Parameters(
      arity = "0..1",
      paramLabel = "WORLD",
      description =
          "World directory. Default: the current directory if 'init' created it, else the example world.")
  private Path worldDirectory =
      Files.exists(Path.of("leasehold.d.ts")) ? Path.of(".") : Installation.getExampleWorld();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "API port on 127.0.0.1, or 0 for any free port. Default: ${DEFAULT-VALUE}.")
  private int port = 7400;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "Directory for data and admin.token. Default: WORLD/.leasehold, or ./.leasehold without WORLD.")
  private @Nullable Path dataDirectory;

  @Option(names = "--exit-when-ready", hidden = true, description = "For bin/create-startup-cache.")
  private boolean exitWhenReady;

  @CommandLine.Spec private CommandLine.Model.@Nullable CommandSpec specification;

  @Mixin private final UpgradeOptions upgrade = new UpgradeOptions();

  @Override
  public Integer call() throws Exception {
    CommandLine command = requireNonNull(specification).commandLine();
    PrintWriter output = command.getOut();
    WorldFiles files = WorldFiles.read(worldDirectory, Set.of());
    Path baseDirectory =
        command.getParseResult().hasMatchedPositional(0) ? worldDirectory : Path.of("");
    Path directory =
        Objects.requireNonNullElse(
            dataDirectory, baseDirectory.resolve(ClusterOptions.DEFAULT_DATA_DIRECTORY));
    try (FileChannel _ = DirectoryLock.acquire(directory);
        FileChannel _ = EmbeddedNodesLock.acquire(directory)) {
      if (dataDirectory == null) {
        // The default directory is inside the user's project, and holds the token keys.
        Files.writeString(directory.resolve(".gitignore"), "*\n");
      }
      LocalCluster cluster = prepareCluster(directory);
      CommandLine.populateCommand(
              new StoreCommand(),
              listOptions(cluster, cluster.getStores(), upgrade.formatArgument()))
          .startNode();
      WorkerProcess worker =
          CommandLine.populateCommand(
                  new WorkerCommand(), listOptions(cluster, cluster.getWorkers()))
              .startNode(entry -> printScriptOutput(output, entry));
      waitUntilReady(worker);
      cluster.completeBootstrap();
      ScriptWatcher watcher = new ScriptWatcher(worldDirectory, worker.getDeployer(), output);
      watcher.deployIfChanged(files);
      output.println(cluster.describeEndpoints());
      output.println(
          "Ready. Watching "
              + worldDirectory.resolve("scripts").normalize()
              + "; press Ctrl+C to stop.");
      if (!exitWhenReady) {
        watcher.watchScripts();
      }
    }
    return 0;
  }

  private LocalCluster prepareCluster(Path directory) throws IOException {
    if (port < 0 || port > 65_535) {
      throw new IllegalArgumentException("--port (" + port + ") must be between 0 and 65535");
    }
    int apiPort = port == 0 ? Ports.reservePort() : port;
    if (!Ports.isFree(apiPort)) {
      throw new IOException("port " + apiPort + " is in use; choose another with --port");
    }
    LocalCluster cluster =
        LocalCluster.exists(directory)
            ? LocalCluster.open(directory)
            : LocalCluster.create(
                directory, new ClusterSize(1, 1, Restorer.selectShardCount(directory, null, 1)), 0);
    if (cluster.getNodes().size() != 2) {
      throw new IOException(
          directory
              + " holds a cluster of "
              + cluster.getNodes().size()
              + " nodes; start it with 'leasehold cluster up'");
    }
    cluster.setWorkerPort(cluster.getWorkers().getFirst().name(), apiPort);
    cluster.configureGameDirectory(worldDirectory);
    Restorer.seedStagedBackup(cluster, _ -> {});
    return cluster;
  }

  private static String[] listOptions(
      LocalCluster cluster, List<LocalNode> nodes, String... others) {
    return Stream.concat(
            cluster.getCommandLines().buildArguments(nodes.getFirst()).stream().skip(1),
            Stream.of(others))
        .toArray(String[]::new);
  }

  private static void waitUntilReady(WorkerProcess worker)
      throws IOException, InterruptedException {
    if (!Polling.waitUntil(READY_TIMEOUT, worker::isReady)) {
      throw new IOException(
          "the worker is not ready after "
              + READY_TIMEOUT.toSeconds()
              + " s; set LEASEHOLD_LOG_LEVEL=info for details");
    }
  }

  private static void printScriptOutput(PrintWriter output, ScriptLogEntry entry) {
    String message =
        entry
            .message()
            .lines()
            .map(Table::escapeControlCharacters)
            .collect(Collectors.joining("\n  "));
    output.println(
        "%s %s %s: %s".formatted(entry.level(), entry.objectId(), entry.method(), message));
  }
}
