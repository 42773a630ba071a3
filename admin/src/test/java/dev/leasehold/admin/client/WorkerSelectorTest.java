package dev.leasehold.admin.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.leasehold.transport.machine.Polling;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerSelectorTest {
  @ParameterizedTest
  @CsvSource({
    "206 503 200, 2",
    "206 503, 0",
    "503 206 503, 1",
    "203 200, 1",
    "206 203 503, 1",
    "203 206, 0"
  })
  void prefersWorkerThatReachesEveryShard(String statuses, int expectedIndex) throws Exception {
    List<HttpServer> servers = new ArrayList<>();
    List<URI> urls = new ArrayList<>();
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (String text : statuses.split(" ", -1)) {
        int status = Integer.parseInt(text);
        HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        servers.add(server);
        server.createContext(
            "/readyz",
            exchange -> {
              boolean checksShards = "shards=all".equals(exchange.getRequestURI().getQuery());
              exchange.sendResponseHeaders(status < 300 && !checksShards ? 200 : status, -1);
              exchange.close();
            });
        server.start();
        urls.add(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
      }
      WorkerSelector selector = new WorkerSelector(http, urls, _ -> true);
      // A probe that exceeds the interval of 200 ms, as a first connection can, is not awaited.
      assertThat(
              Polling.waitUntil(
                  Duration.ofSeconds(10),
                  Duration.ofMillis(10),
                  () -> selector.selectUrl().equals(urls.get(expectedIndex))))
          .isTrue();
    } finally {
      servers.forEach(server -> server.stop(0));
    }
  }
}
