package dev.leasehold.peers.generator;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Starts and stops one system under test. Every system serves HTTP on ports 7400 and up. */
final class Cluster implements AutoCloseable {
  static final Path HARNESS = Path.of(System.getenv("HARNESS_DIR")),
      INSTALL = HARNESS.resolve("target");
  static final String LEASEHOLD = System.getenv("LEASEHOLD_HOME") + "/bin/leasehold";
  final String name;
  final Path directory;
  final List<ProcessHandle> rootProcesses = new ArrayList<>();

  /** The processes of each node, which a fault stops together. */
  final List<List<ProcessHandle>> nodeProcesses = new ArrayList<>();

  List<ProcessHandle> auxiliaryProcesses = List.of();
  String pathFormat = "/counter/%d/%s", extraHeaders = "";

  Cluster(String name, Path directory) {
    this.name = name;
    this.directory = directory;
  }

  static String getSetting(String name, String defaultValue) {
    return System.getenv().getOrDefault(name, defaultValue);
  }

  void startNodes() throws Exception {
    switch (name) {
      case "leasehold" -> startLeasehold();
      case "pekko-memory" -> startPekko("memory");
      case "pekko-postgres" -> {
        startPostgres();
        startPekko("postgres");
      }
      case "restate" -> startRestate();
      case "workerd" ->
          nodeProcesses.add(
              List.of(
                  startProcess(
                      "workerd",
                      INSTALL
                          + "/workerd/node_modules/@cloudflare/workerd-linux-64/bin/workerd serve "
                          + HARNESS
                          + "/workerd/config.capnp --directory-path data="
                          + Files.createDirectories(directory.resolve("data")))));
      default -> throw new IllegalArgumentException("Unknown system " + name);
    }
  }

  ProcessHandle startProcess(String logName, String command) throws IOException {
    var builder =
        new ProcessBuilder(command.trim().split(" +"))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(logName + ".log").toFile());
    builder.environment().keySet().retainAll(Set.of("PATH"));
    rootProcesses.add(builder.start().toHandle());
    return rootProcesses.getLast();
  }

  String runCommand(String command) throws Exception {
    Process process =
        new ProcessBuilder("bash", "-c", command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("Command failed: " + command + "\n" + output);
    }
    return output;
  }

  void startLeasehold() throws Exception {
    runCommand(
        "LEASEHOLD_WORKER_JAVA_OPTIONS=-Xmx5g LEASEHOLD_STORE_JAVA_OPTIONS=-Xmx2g "
            + LEASEHOLD
            + " cluster up --data-dir data --world "
            + HARNESS
            + "/leasehold");
    for (int number = 1; number <= 3; number++) {
      List<ProcessHandle> processes = new ArrayList<>();
      for (String role : List.of("worker", "store")) {
        String text =
            Files.readString(directory.resolve("data/run/" + role + "-" + number + ".pid"));
        processes.add(
            ProcessHandle.of(Long.parseLong(text.trim().split("\\s+", 2)[0])).orElseThrow());
      }
      rootProcesses.addAll(processes);
      nodeProcesses.add(processes);
    }
    pathFormat = "/v1/objects/counter/%d/calls/%s";
    extraHeaders =
        "authorization: Bearer "
            + Files.readString(directory.resolve("data/admin.token")).trim()
            + "\r\n";
  }

  void startPostgres() throws Exception {
    String asUser =
        "setpriv --reuid=postgres --regid=postgres --clear-groups " + System.getenv("POSTGRES_BIN");
    runCommand(
        "install -d -o postgres data && "
            + asUser
            + "/initdb -A trust --no-sync --locale=C -E UTF8 data");
    startProcess(
        "postgres",
        asUser
            + "/postgres -D data -c listen_addresses=127.0.0.1 -c unix_socket_directories="
            + " -c shared_buffers=4GB -c max_connections=400 -c max_wal_size=16GB -c checkpoint_timeout=30min -c wal_buffers=64MB"
            + " -c synchronous_commit=on -c fsync=on -c wal_level=minimal -c max_wal_senders=0 -c jit=off"
            // Without this timeout, a stopped node's open transaction blocks the new owner's
            // inserts indefinitely.
            + " -c idle_in_transaction_session_timeout=1s");
    // Only read-side queries need the tag table and the index on "ordering".
    runCommand(
        "PATH=$POSTGRES_BIN:$PATH; for attempt in $(seq 100); do pg_isready -U postgres -h 127.0.0.1 && break; sleep 0.2; done; unzip -p "
            + INSTALL
            + "/lib/pekko-persistence-jdbc*.jar schema/postgres/postgres-create-schema.sql | psql -h 127.0.0.1 -U postgres -f -"
            + " -c 'DROP TABLE event_tag' -c 'DROP INDEX event_journal_ordering_idx' -c 'ALTER SEQUENCE event_journal_ordering_seq CACHE 1000'");
  }

  void startPekko(String mode) throws Exception {
    for (int index = 0; index < 3; index++) {
      nodeProcesses.add(
          List.of(
              startProcess(
                  "node" + index,
                  System.getProperty("java.home")
                      + "/bin/java -Xms4g -Xmx4g -Xmn2g"
                      + " -XX:+UseParallelGC -XX:ActiveProcessorCount=4 -XX:+UseTransparentHugePages -XX:+UseCompactObjectHeaders -XX:+PerfDisableSharedMem"
                      + " --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Dio.netty.leakDetection.level=disabled"
                      + " -Dorg.slf4j.simpleLogger.showDateTime=true "
                      + getSetting("PEKKO_OPTIONS", "")
                      + " -Dpekko.remote.artery.canonical.port="
                      + (17355 + index)
                      + " -cp "
                      + INSTALL
                      + "/classes:"
                      + INSTALL
                      + "/lib/* dev.leasehold.peers.pekko.CounterNode "
                      + (7400 + index)
                      + " "
                      + mode)));
    }
  }

  void startRestate() throws Exception {
    for (int index = 0; index < 3; index++) {
      Files.writeString(
          directory.resolve("node" + index + ".toml"),
          Files.readString(HARNESS.resolve("restate/node.toml"))
              .replace("{index}", "" + index)
              .replace("{number}", "" + (index + 1))
              .replace("{is_first}", "" + (index == 0))
              .replace("{partition_count}", getSetting("RESTATE_PARTITION_COUNT", "6")));
      nodeProcesses.add(
          List.of(
              startProcess(
                  "node" + index,
                  INSTALL
                      + "/restate/node_modules/@restatedev/restate-server-linux-x64/bin/restate-server --no-logo --config-file node"
                      + index
                      + ".toml")));
    }
    startProcess(
        "service",
        "env NODE_ENV=production RESTATE_LOGGING=WARN node --max-semi-space-size=64 "
            + INSTALL
            + "/restate/service.mjs 7430 "
            + getSetting("RESTATE_SERVICE_COUNT", "3"));
    runCommand(
        "for attempt in $(seq 100); do curl -sf -m 5 --noproxy '*' --json '{\"uri\":\"http://127.0.0.1:7430\"}'"
            + " http://127.0.0.1:7420/deployments && exit; sleep 0.3; done; exit 1");
  }

  /** Returns the index of the node with Leasehold's shard leader; otherwise 0, the oldest node. */
  int findLeaderIndex() throws Exception {
    if (!name.equals("leasehold")) {
      return 0;
    }
    Matcher matcher =
        Pattern.compile("\"leader\":\"store-(\\d)")
            .matcher(runCommand(LEASEHOLD + " cluster status --data-dir data --json"));
    if (!matcher.find()) {
      throw new IOException("Cluster status has no leader");
    }
    return Integer.parseInt(matcher.group(1)) - 1;
  }

  List<ProcessHandle> listProcesses() {
    return rootProcesses.stream()
        .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
        .toList();
  }

  void findAuxiliaryProcesses() {
    auxiliaryProcesses =
        listProcesses().stream()
            .filter(process -> nodeProcesses.stream().noneMatch(node -> node.contains(process)))
            .toList();
  }

  @Override
  public void close() throws Exception {
    if (name.equals("pekko-postgres") && !rootProcesses.isEmpty()) {
      runCommand(
          "kill -QUIT "
              + rootProcesses.getFirst().pid()
              + "; sleep 0.5"); // Releases the shared memory.
    }
    List<ProcessHandle> processes = listProcesses();
    processes.forEach(ProcessHandle::destroyForcibly);
    Thread.sleep(1000);
    runCommand("cp data/logs/* . 2>/dev/null; rm -rf data");
  }
}
