package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.cli.Installation;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.machine.Ports;
import dev.leasehold.transport.netty.CredentialFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Starts nodes as a container does: through {@code bin/leasehold}, with host names. */
class LauncherClusterTest {
  /** The JVM's default would cache an address for 30 s. */
  private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(12);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final int workerPort = Ports.reserveRange(3);
  private final int storePort = workerPort + 1;
  private final List<Process> processes = new ArrayList<>();
  private final Map<String, String> environment = new HashMap<>();
  private final HttpClient http = HttpClients.createBuilder(null).build();

  @AfterEach
  void killNodes() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    http.shutdownNow();
  }

  @Test
  void startsWithKubernetesVariablesAndFollowsChangedAddress() throws Exception {
    CredentialFiles.createSecret(directory.resolve("credentials"));
    Process store = startStore("127.0.0.2");
    Process worker = startNode("worker", "--port=" + workerPort);
    Polling.awaitCondition("the worker is ready", () -> isReady("127.0.0.1", workerPort));

    store.destroyForcibly().waitFor();
    Polling.awaitCondition("the worker has no lease", () -> !isReady("127.0.0.1", workerPort));
    Process movedStore = startStore("127.0.0.3");
    Polling.awaitCondition("the store is ready", () -> isReady("127.0.0.3", storePort + 1));
    long startNanos = System.nanoTime();
    Polling.requireWithin(
        RECONNECT_TIMEOUT, "the worker has reconnected", () -> isReady("127.0.0.1", workerPort));
    System.out.println("Reconnected after " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");

    assertThat(readCommandLine(movedStore))
        .contains("-XX:MaxRAMPercentage=50")
        .doesNotContain("/tools/*");
    assertThat(readCommandLine(worker))
        .contains("-XX:MaxRAMPercentage=70")
        .doesNotContain("/tools/*");
  }

  @Test
  void createsClusterOnlyByCommandAlthoughBootstrapSettingsRemain() throws Exception {
    CredentialFiles.createSecret(directory.resolve("credentials"));
    Files.writeString(directory.resolve("hosts"), "127.0.0.1 store.test\n");
    Object[] create = {
      "cluster",
      "create",
      "--stores=store=127.0.0.1:" + storePort,
      "--credentials-dir",
      directory.resolve("credentials"),
      "--timeout-seconds=3"
    };
    assertThat(CommandResult.execute(create).requireFailure()).contains("do not answer");

    environment.put("LEASEHOLD_BOOTSTRAP", "true");
    // A machine with a large memory must keep compressed pointers, which the start-up cache needs.
    environment.put(
        "LEASEHOLD_JAVA_OPTIONS",
        "-Djdk.net.hosts.file=hosts -XX:MaxRAM=128g -XX:+PrintFlagsFinal");
    Process store = startNode("store", "--data-dir=data", "--cluster-id=test", "--shards=1");
    assertStoreStaysEmpty("store-0.log");
    assertThat(Files.readString(directory.resolve("store-0.log")))
        .containsPattern("UseCompressedOops += true");
    store.destroyForcibly().waitFor();

    startNode(
        "store",
        "--data-dir=data",
        "--cluster-id=test",
        "--shards=1",
        "--bootstrap",
        "--host=0.0.0.0",
        "--allow-plaintext");
    assertStoreStaysEmpty("store-1.log");
    assertThat(CommandResult.execute(create).requireSuccess()).contains("is created");
    Polling.awaitCondition("the store is ready", () -> isReady("127.0.0.1", storePort + 1));
    assertThat(CommandResult.execute(create).requireSuccess()).contains("exists already");
  }

  private void assertStoreStaysEmpty(String logName) throws Exception {
    Polling.awaitCondition(
        "the store has started",
        () -> Files.readString(directory.resolve(logName)).contains("Store node started"));
    assertThat(
            Polling.waitUntil(
                Duration.ofSeconds(2),
                Duration.ofMillis(50),
                () -> Files.exists(directory.resolve("data/groups"))))
        .isFalse();
  }

  private Process startStore(String address) throws IOException {
    Files.writeString(directory.resolve("hosts"), address + " store.test\n");
    return startNode(
        "store",
        "--host=" + address,
        "--data-dir=data",
        "--cluster-id=test",
        "--shards=1",
        "--bootstrap");
  }

  private Process startNode(String role, String... options) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Installation.getHomeDirectory().resolve("bin/leasehold").toString(),
                role,
                "--name=" + role,
                "--stores=store=store.test:" + storePort,
                "--credentials-dir=credentials"));
    command.addAll(List.of(options));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(role + "-" + processes.size() + ".log").toFile());
    builder.environment().put("LEASEHOLD_PORT", "tcp://127.0.0.1:" + workerPort);
    builder
        .environment()
        .put("LEASEHOLD_JAVA_OPTIONS", "-Djdk.net.hosts.file=hosts -XX:TieredStopAtLevel=1");
    builder.environment().putAll(environment);
    processes.add(builder.start());
    return processes.getLast();
  }

  private boolean isReady(String host, int port) {
    URI url = URI.create("http://" + host + ":" + port + "/readyz");
    return HttpClients.fetchStatusCode(http, url, Duration.ofSeconds(2))
        .handle((status, _) -> status != null && status == 200)
        .join();
  }

  private static String readCommandLine(Process process) throws IOException {
    return Files.readString(Path.of("/proc/" + process.pid() + "/cmdline"), UTF_8);
  }
}
