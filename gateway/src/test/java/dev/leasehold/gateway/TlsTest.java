package dev.leasehold.gateway;

import static dev.leasehold.transport.netty.NodeCredentials.AUTHORITY_FILE;
import static dev.leasehold.transport.netty.NodeCredentials.CERTIFICATE_FILE;
import static dev.leasehold.transport.netty.NodeCredentials.KEY_FILE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.auth.Role;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.netty.CredentialFiles;
import dev.leasehold.transport.netty.ReloadingCertificate;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  @TempDir Path directory;
  @TempDir Path renewedDirectory;
  private Supplier<SslContext> serverContext;

  @BeforeEach
  void createCertificates() throws IOException {
    CredentialFiles.createCertificates(directory, List.of("127.0.0.1"), 1);
    CredentialFiles.createCertificates(renewedDirectory, List.of("127.0.0.1"), 1);
    serverContext =
        ReloadingCertificate.loadServerContext(
            directory.resolve(CERTIFICATE_FILE), directory.resolve(KEY_FILE));
  }

  @Test
  void servesHttpAndWebSocketOnlyOverTls() throws Exception {
    try (TestGateway gateway = new TestGateway(serverContext);
        RawClient client = connectClient(gateway, directory)) {
      String token = gateway.issueToken(Role.SERVICE);
      assertThatThrownBy(() -> gateway.connect().sendRequest("GET /console", null, null))
          .isInstanceOf(IOException.class);
      assertThat(client.sendRequest("POST /v1/objects/orc/1/calls/echo", token, "1").status())
          .isEqualTo(200);
      String text = "x".repeat(100_000);
      assertThat(
              client
                  .upgrade(token)
                  .exchangeMessage(
                      "{'id':1,'op':'call','object':'orc/1','method':'echo','args':'" + text + "'}")
                  .path("result")
                  .asText())
          .isEqualTo(text);
      assertThat(gateway.readMetric("connections")).isEqualTo(1);
      client.close();
      Polling.awaitCondition(
          "the connection is forgotten", () -> gateway.readMetric("connections") == 0);
    }
  }

  @Test
  void servesEstablishedConnectionWhileHandshakesAreBlocked() throws Exception {
    AtomicInteger handshakeCount = new AtomicInteger();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    Supplier<SslContext> blockingContext =
        () -> {
          if (handshakeCount.incrementAndGet() > 1) {
            unblocked.join();
          }
          return serverContext.get();
        };
    try (TestGateway gateway = new TestGateway(blockingContext);
        RawClient client = connectClient(gateway, directory).upgrade(null)) {
      try {
        gateway.connect();
        Polling.awaitCondition("a handshake is blocked", () -> handshakeCount.get() == 2);
        assertThat(client.exchangeMessage("{'id':1,'op':'ping'}").has("result")).isTrue();
      } finally {
        unblocked.complete(null);
      }
    }
  }

  @Test
  void refusesKeyOfAnotherCertificateAndFileWithoutKey() {
    Path certificate = directory.resolve(CERTIFICATE_FILE);
    Path otherKey = renewedDirectory.resolve(KEY_FILE);
    assertThatThrownBy(() -> ReloadingCertificate.loadServerContext(certificate, otherKey))
        .hasMessageContaining(otherKey + " does not match");
    assertThatThrownBy(() -> ReloadingCertificate.loadServerContext(certificate, certificate))
        .hasMessageContaining("cannot use " + certificate);
  }

  @Test
  void usesRenewedCertificateOnceItsKeyIsReplacedToo() throws Exception {
    try (TestGateway gateway = new TestGateway(serverContext)) {
      SslContext initialContext = serverContext.get();
      copyAsWindowsText(CERTIFICATE_FILE);
      // The next connection reads the files again.
      Thread.sleep(1100);
      assertConnects(gateway, directory);
      copyAsWindowsText(KEY_FILE);
      Polling.awaitCondition(
          "the pair is loaded", () -> !serverContext.get().equals(initialContext));
      assertConnects(gateway, renewedDirectory);
    }
  }

  private void copyAsWindowsText(String name) throws IOException {
    Files.writeString(
        directory.resolve(name),
        "\uFEFF" + Files.readString(renewedDirectory.resolve(name)).replace("\n", "\r\n"));
  }

  private static void assertConnects(TestGateway gateway, Path authorityDirectory)
      throws IOException {
    try (RawClient client = connectClient(gateway, authorityDirectory)) {
      assertThat(client.sendRequest("GET /console", null, null).status()).isEqualTo(200);
    }
  }

  private static RawClient connectClient(TestGateway gateway, Path authorityDirectory)
      throws IOException {
    JdkSslContext context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(authorityDirectory.resolve(AUTHORITY_FILE).toFile())
                .build();
    return new RawClient(
        context
            .context()
            .getSocketFactory()
            .createSocket(InetAddress.getLoopbackAddress(), gateway.server.getAddress().getPort()));
  }
}
