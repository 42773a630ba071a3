package dev.leasehold.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.auth.Role;
import dev.leasehold.transport.netty.CredentialFiles;
import dev.leasehold.transport.netty.NodeCredentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  @Test
  void servesHttpAndWebSocketOnlyOverTls(@TempDir Path directory) throws Exception {
    CredentialFiles.createCertificates(directory, List.of("127.0.0.1"), 1);
    SslContext serverContext =
        SslContextBuilder.forServer(
                directory.resolve(NodeCredentials.CERTIFICATE_FILE).toFile(),
                directory.resolve(NodeCredentials.KEY_FILE).toFile())
            .build();
    JdkSslContext clientContext =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .trustManager(directory.resolve(NodeCredentials.AUTHORITY_FILE).toFile())
                .build();
    try (TestGateway gateway = new TestGateway(serverContext);
        RawClient client =
            new RawClient(
                clientContext
                    .context()
                    .getSocketFactory()
                    .createSocket(
                        InetAddress.getLoopbackAddress(), gateway.server.getAddress().getPort()))) {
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
    }
  }
}
