package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.client.LeaseholdClient;
import dev.leasehold.client.Notification;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose clients and operators use only {@code leasehold gateway} processes. */
class GatewayClusterTest {
  private static final Path WORLD =
      Path.of(System.getProperty("leasehold.home"), "tests/system/src/test/js/world");

  @TempDir static Path directory;
  @AutoClose static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = LocalCluster.start(directory.resolve("cluster"), new ClusterSize(2, 1, 2, 2), WORLD);
  }

  @AfterEach
  void restartNodes() throws Exception {
    cluster.startMissingNodes();
    cluster.waitUntilReady();
  }

  @Test
  void keepsSessionAndSubscriptionWhileWorkerIsKilled() throws Exception {
    String token =
        runCommand("token", "create", "--role", "player", "--subject", "visitor/ann").strip();
    runCommand("call", "visitor/ann", "emitAndRevoke");
    try (LeaseholdClient admin = connectClient(cluster.readAdminToken());
        LeaseholdClient player = connectClient(token)) {
      BlockingQueue<Notification> notifications = new LinkedBlockingQueue<>();
      admin.call("counter/a", "add", null);
      admin.subscribe("counter/a", notifications::add);
      assertThat(player.call("visitor/ann", "getConnectCount", null).result().asInt()).isOne();

      cluster.killNode(
          new ObjectMapper()
              .readTree(runCommand("inspect", "counter/a", "--json"))
              .required("worker")
              .asText());

      assertThat(player.call("counter/a", "add", null).result().asInt()).isEqualTo(2);
      assertThat(notifications.poll(30, TimeUnit.SECONDS))
          .isInstanceOfSatisfying(
              Notification.Event.class, event -> assertThat(event.data().asInt()).isEqualTo(2));
      assertThat(player.call("visitor/ann", "getConnectCount", null).result().asInt()).isOne();
    }
  }

  @Test
  void servesAdminAndDataRoutes() throws Exception {
    runCommand("call", "counter/b", "add");

    assertThat(new ObjectMapper().readTree(runCommand("cluster", "status", "--json")).path("nodes"))
        .extracting(
            node -> node.path("name").asText(),
            node -> node.path("role").asText(),
            node -> node.path("up").asBoolean())
        .contains(tuple("gateway-1", "gateway", true), tuple("gateway-2", "gateway", true));
    assertThat(runCommand("top"))
        .as("latencies, which only gateways measure")
        .contains("counter.add");
    runCommand("backup", directory.resolve("backup"));
    assertThat(directory.resolve("backup")).isNotEmptyDirectory();
    assertThat(fetchPath("gateway-1", "/console").statusCode()).isEqualTo(200);
    assertThat(fetchPath("gateway-1", "/metrics").body())
        .contains("leasehold_gateway_connections")
        .doesNotContain("leasehold_objects_active");
  }

  @Test
  void clientsOfStoppedGatewayLoseNoCall() throws Exception {
    try (LeaseholdClient client = connectClient(cluster.readAdminToken())) {
      int count = 0;
      for (String name : List.of("gateway-1", "gateway-2")) {
        assertThat(client.call("counter/c", "add", null).result().asInt()).isEqualTo(++count);
        runCommand("node", "drain", name);
        assertThat(fetchPath(name, "/readyz").statusCode()).isEqualTo(503);

        ProcessHandle process = cluster.findProcess(name).orElseThrow();
        process.destroy();
        while (process.isAlive()) {
          assertThat(client.call("counter/c", "add", null).result().asInt()).isEqualTo(++count);
        }
        assertThat(Files.readString(cluster.getLogFile(name)))
            .contains("Draining before exit", "Stopped");
        restartNodes();
      }
    }
  }

  private static LeaseholdClient connectClient(String token) {
    return LeaseholdClient.builder(cluster.getClientUrls(), () -> token).build();
  }

  private static HttpResponse<String> fetchPath(String nodeName, String path) throws Exception {
    try (HttpClient http =
        HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build()) {
      return http.send(
          HttpRequest.newBuilder(cluster.getUrl(cluster.getNode(nodeName)).resolve(path)).build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static String runCommand(Object... arguments) {
    String urls =
        cluster.getClientUrls().stream().map(URI::toString).collect(Collectors.joining(","));
    return CommandResult.execute(
            Stream.concat(
                    Stream.of(arguments),
                    Stream.of("--url", urls, "--token-file", cluster.getAdminTokenFile()))
                .toArray())
        .requireSuccess();
  }
}
