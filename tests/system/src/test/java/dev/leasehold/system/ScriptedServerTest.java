package dev.leasehold.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands against a scripted HTTP server on the worker port of a stopped cluster. */
class ScriptedServerTest {
  private record Response(int status, String body) {}

  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final Queue<String> authorizations = new ConcurrentLinkedQueue<>();
  @TempDir Path directory;
  private LocalCluster cluster;
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    cluster = LocalCluster.create(directory, new ClusterSize(1, 1, 1), 0);
    Files.writeString(cluster.getAdminTokenFile(), "token");
    server =
        HttpServer.create(
            new InetSocketAddress(
                InetAddress.getLoopbackAddress(), cluster.getNode("worker-1").port()),
            0,
            "/",
            this::handleRequest);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void sendsNoTokenToAnotherProgramAndReportsWorkerAsDown() throws IOException {
    assertThat(CommandResult.execute("releases", "--data-dir", directory).requireFailure())
        .contains("check that the cluster is running");
    assertThat(
            CommandResult.execute("cluster", "status", "--data-dir", directory, "--json")
                .requireJson()
                .findValuesAsText("up"))
        .containsExactly("false", "false");
    assertThat(authorizations).isEmpty();
  }

  /** An empty code stands for a proxy's response, which is no problem document. */
  @ParameterizedTest
  @CsvSource({
    "outcome_unknown, unavailable, outcome_unknown",
    "outcome_unknown, unauthenticated, outcome_unknown",
    "'', call_id_expired, outcome_unknown",
    "outcome_unknown, not_found, outcome_unknown",
    "outcome_unknown, refused, refused",
    "overloaded, call_id_expired, call_id_expired"
  })
  void reportsUnknownOutcomeOnlyIfAttemptMayHaveRun(
      String firstCode, String laterCode, String expectedCode) {
    for (String code : List.of(firstCode, laterCode, laterCode)) {
      responses.add(new Response(503, code.isEmpty() ? "<html>" : "{\"code\":\"" + code + "\"}"));
    }
    assertThat(runCall().requireFailure()).containsPattern("(?m)^error: " + expectedCode);
  }

  @Test
  void escapesTerminalControlCharactersInResultsAndErrors() {
    responses.add(new Response(200, "{\"result\":\"\\u009b2J\"}"));
    assertThat(runCall().requireSuccess()).isEqualTo("\"\\u009b2J\"\n");

    responses.add(new Response(500, "{\"code\":\"script_error\",\"detail\":\"a\\u001b[2J\\nb\"}"));
    assertThat(runCall().requireFailure()).isEqualTo("error: script_error: a\\u001b[2J\nb\n");
  }

  @Test
  void printsOnePrefixForAnIncompleteOptionGroup() {
    CommandResult result = CommandResult.execute("inspect", "orc/1", "--at", "14:00");
    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.error()).startsWith("error: Missing required argument(s): --archive");
  }

  private CommandResult runCall() {
    return CommandResult.execute(
        "call",
        "orc/1",
        "hit",
        "--url",
        cluster.getWorkerUrls().getFirst(),
        "--token-file",
        cluster.getAdminTokenFile());
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = new Response(200, "{}");
      String authorization = exchange.getRequestHeaders().getFirst("Authorization");
      if (authorization != null) {
        authorizations.add(authorization);
        response = Objects.requireNonNullElse(responses.poll(), response);
      }
      byte[] body = response.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
