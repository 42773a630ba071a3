package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.transport.netty.CredentialFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeOptionsTest {
  @Test
  void servesPreviousCertificateUntilAuthorityIsReplacedToo(
      @TempDir Path directory, @TempDir Path renewedDirectory) throws Exception {
    CredentialFiles.createCertificates(directory, List.of("localhost"), 1);
    CredentialFiles.createCertificates(renewedDirectory, List.of("localhost"), 1);
    NodeOptions options = new NodeOptions();
    options.credentialsDirectory = directory;
    var contexts = options.createSslContext();
    var original = contexts.get();

    for (String name : List.of("node.pem", "node.key")) {
      Files.write(directory.resolve(name), Files.readAllBytes(renewedDirectory.resolve(name)));
    }
    Thread.sleep(1_100);
    assertThat(contexts.get()).isSameAs(original);

    Files.write(
        directory.resolve("ca.pem"), Files.readAllBytes(renewedDirectory.resolve("ca.pem")));
    Thread.sleep(1_100);
    assertThat(contexts.get()).isNotSameAs(original);
  }
}
