package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuestTokenClusterTest {
  @TempDir Path directory;

  @Test
  void answersRequestThatPrecedesTheFirstConfiguration() throws Exception {
    Files.createDirectories(directory.resolve("world/public"));
    try (LocalCluster cluster =
            LocalCluster.create(directory.resolve("cluster"), new ClusterSize(1, 1, 1), 0);
        HttpClient http = HttpClient.newHttpClient()) {
      cluster.configureGameDirectory(directory.resolve("world"));
      cluster.startMissingNodes();
      cluster.waitUntilReady();
      URI url = cluster.getWorkerUrls().getFirst();
      cluster.killNode("worker-1");
      cluster.pauseNode("store-1");
      cluster.startNode("worker-1");
      assertThat(Polling.waitUntil(Duration.ofSeconds(40), () -> isHealthy(http, url))).isTrue();

      var response =
          http.sendAsync(
              HttpRequest.newBuilder(url.resolve("/guest-token")).build(),
              HttpResponse.BodyHandlers.ofString());
      Polling.sleepFor(Duration.ofSeconds(1));
      cluster.resumeNode("store-1");

      assertThat(response.join().body()).contains("\"player\":\"player/guest-");
    }
  }

  private static boolean isHealthy(HttpClient http, URI url) throws InterruptedException {
    try {
      return http.send(
                  HttpRequest.newBuilder(url.resolve("/healthz")).build(),
                  HttpResponse.BodyHandlers.discarding())
              .statusCode()
          == 200;
    } catch (IOException _) {
      return false;
    }
  }
}
