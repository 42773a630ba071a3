package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Imports through a proxy that loses the first response of one route, and acts before the retry.
 */
class ResentImportClusterTest {
  private static final Path WORLD =
      Path.of(System.getProperty("leasehold.home"), "tests/system/src/test/resources/repair-world");
  private static final int ITEM_COUNT = 300;

  private final List<String> routeNames = new CopyOnWriteArrayList<>();
  private final List<Exception> proxyErrors = new CopyOnWriteArrayList<>();
  private final Map<String, Callable<?>> faultsByRoute = new ConcurrentHashMap<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir Path directory;
  @AutoClose private LocalCluster cluster;
  private HttpServer proxy;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = LocalCluster.start(directory.resolve("cluster"), new ClusterSize(1, 3, 1), WORLD);
    proxy = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    proxy.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    proxy.createContext("/", this::forwardRequest);
    proxy.start();
  }

  @AfterEach
  void stopProxy() {
    proxy.stop(0);
    http.shutdownNow();
  }

  @Test
  void importSurvivesAChangeOfTheLeaderDuringItsWritesAndItsAudit() throws Exception {
    List<String> lines = new ArrayList<>(List.of("{\"id\":\"account/holder\",\"state\":{}}"));
    for (int index = 0; index < ITEM_COUNT; index++) {
      lines.add(
          "{\"id\":\"account/%d\",\"state\":{},\"holder\":\"account/holder\"}".formatted(index));
    }
    Path file = Files.write(directory.resolve("objects.jsonl"), lines);

    faultsByRoute.put("import-lines", this::replaceLeader);
    assertThat(importFile(file).path("importedCount").asInt()).isEqualTo(ITEM_COUNT + 1);
    assertThat(routeNames).doesNotContain("take-cut");
    assertThat(faultsByRoute).isEmpty();

    // A second run reads the holders of this many existing items from a cut.
    faultsByRoute.put("list-pages", this::replaceLeader);
    assertThat(importFile(file).path("existingCount").asInt()).isEqualTo(ITEM_COUNT + 1);
    assertThat(routeNames).filteredOn("take-cut"::equals).hasSizeGreaterThan(1);
    assertThat(cluster.createAdminClient().inspect("account/holder").path("inventory"))
        .hasSize(ITEM_COUNT);
  }

  private JsonNode importFile(Path file) throws IOException {
    CommandResult result =
        CommandResult.execute(
            "import",
            file,
            "--json",
            "--url=http://127.0.0.1:" + proxy.getAddress().getPort(),
            "--token-file=" + cluster.getAdminTokenFile());
    assertThat(result.exitCode())
        .as("%s; the proxy's errors: %s", result.error(), proxyErrors)
        .isZero();
    return result.requireJson();
  }

  private String replaceLeader() throws Exception {
    String leader =
        cluster.createAdminClient().get("/v1/admin/shards").at("/shards/0/leader").asText();
    cluster.killNode(leader);
    cluster.startMissingNodes();
    cluster.waitUntilReady();
    return leader;
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      String routeName = path.substring(path.lastIndexOf('/') + 1);
      routeNames.add(routeName);
      HttpRequest request =
          HttpRequest.newBuilder(
                  cluster.getWorkerUrls().getFirst().resolve(exchange.getRequestURI()))
              .header("Authorization", "Bearer " + cluster.readAdminToken())
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()))
              .build();
      HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
      Callable<?> fault = faultsByRoute.remove(routeName);
      if (fault != null) {
        fault.call();
        response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
      }
      int length = response.body().length;
      exchange.sendResponseHeaders(response.statusCode(), length == 0 ? -1 : length);
      exchange.getResponseBody().write(response.body());
    } catch (Exception error) {
      proxyErrors.add(error);
      throw new IOException(error);
    }
  }
}
