package dev.leasehold.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompressionLibraryTest {
  @Test
  void refusesToStartIfLibraryCannotBeUnpacked(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin/java").toString(),
                "-Djava.io.tmpdir=" + directory.resolve("missing"),
                "-cp",
                System.getProperty("java.class.path"),
                NetworkUser.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("loopback works", "java.io.tmpdir (" + directory.resolve("missing") + ")");
    assertThat(process.waitFor()).isOne();
  }

  static final class NetworkUser {
    public static void main(String[] arguments) {
      var _ = new NettyNetwork();
      System.out.println("loopback works");
      var _ = new NettyNetwork(NodeCredentials.createEphemeral(), true, Map.of());
    }
  }
}
