package dev.leasehold.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.machine.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A real Prometheus server, from PATH, that scrapes every node of a local cluster. */
record PrometheusProcess(Process process, URI url) implements AutoCloseable {
  static PrometheusProcess start(Path directory, LocalCluster cluster, Path rulesFile)
      throws Exception {
    List<String> targets =
        cluster.getNodes().stream().map(node -> "'" + node.toUrl().getAuthority() + "'").toList();
    Path configuration =
        Files.writeString(
            Files.createDirectories(directory).resolve("prometheus.yml"),
            """
        global: {scrape_interval: 1s, evaluation_interval: 1s}
        rule_files: ['%s']
        scrape_configs: [{job_name: leasehold, static_configs: [{targets: %s}]}]
        """
                .formatted(rulesFile, targets));
    String address = LocalNode.HOST + ":" + Ports.reservePort();
    Path logFile = directory.resolve("prometheus.log");
    Process process =
        new ProcessBuilder(
                "prometheus",
                "--config.file=" + configuration,
                "--storage.tsdb.path=" + directory.resolve("data"),
                "--web.listen-address=" + address)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      Polling.awaitCondition(
          logFile + " reports readiness",
          () -> Files.readString(logFile).contains("Server is ready"));
    } catch (Exception | AssertionError e) {
      process.destroyForcibly();
      throw e;
    }
    return new PrometheusProcess(process, URI.create("http://" + address));
  }

  /** Returns the series of an instant query. */
  JsonNode evaluateQuery(String expression) throws IOException {
    return readData("query?query=" + AdminClient.encode(expression)).path("result");
  }

  JsonNode readData(String path) throws IOException {
    try (InputStream body = url.resolve("/api/v1/" + path).toURL().openStream()) {
      return new ObjectMapper().readTree(body).path("data");
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
