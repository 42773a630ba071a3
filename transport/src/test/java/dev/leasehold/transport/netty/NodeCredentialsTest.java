package dev.leasehold.transport.netty;

import static dev.leasehold.transport.netty.NodeCredentials.AUTHORITY_FILE;
import static dev.leasehold.transport.netty.NodeCredentials.CERTIFICATE_FILE;
import static dev.leasehold.transport.netty.NodeCredentials.KEY_FILE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeCredentialsTest {
  private static final List<String> HOSTS = List.of("localhost");
  private static final long RELOAD_MILLIS = 1_100;

  @TempDir Path directory;
  @TempDir Path renewedDirectory;

  private static boolean canConnect(NodeCredentials client, NodeCredentials server) {
    return ReloadingCertificate.completesHandshake(
        client.getTlsContexts().client(), server.getTlsContexts().server());
  }

  private void createCertificates() throws IOException {
    CredentialFiles.createCertificates(directory, HOSTS, 1);
    CredentialFiles.createCertificates(renewedDirectory, HOSTS, 1);
  }

  private void renewFile(String name) throws IOException {
    Files.write(directory.resolve(name), Files.readAllBytes(renewedDirectory.resolve(name)));
  }

  @Test
  void keepsPreviousCertificateUntilAuthorityIsReplacedToo() throws Exception {
    createCertificates();
    NodeCredentials node = NodeCredentials.load(directory);
    NodeCredentials.TlsContexts oldPeer = NodeCredentials.load(directory).getTlsContexts();

    renewFile(CERTIFICATE_FILE);
    renewFile(KEY_FILE);
    Thread.sleep(RELOAD_MILLIS);
    assertThat(
            ReloadingCertificate.completesHandshake(
                node.getTlsContexts().client(), oldPeer.server()))
        .isTrue();
    assertThatThrownBy(() -> NodeCredentials.load(directory))
        .hasMessageContaining("is not signed by an authority in");

    renewFile(AUTHORITY_FILE);
    Thread.sleep(RELOAD_MILLIS);
    assertThat(canConnect(node, NodeCredentials.load(renewedDirectory))).isTrue();
    assertThat(
            ReloadingCertificate.completesHandshake(
                oldPeer.client(), node.getTlsContexts().server()))
        .isFalse();
  }

  @Test
  void connectsOldAndNewPeersOnceTheyTrustBothAuthorities() throws Exception {
    createCertificates();
    NodeCredentials oldPeer = NodeCredentials.load(directory);
    NodeCredentials newPeer = NodeCredentials.load(renewedDirectory);
    assertThat(canConnect(oldPeer, newPeer)).isFalse();

    Files.write(
        renewedDirectory.resolve(AUTHORITY_FILE),
        Files.readAllBytes(directory.resolve(AUTHORITY_FILE)),
        StandardOpenOption.APPEND);
    renewFile(AUTHORITY_FILE);
    Thread.sleep(RELOAD_MILLIS);
    assertThat(canConnect(oldPeer, newPeer)).isTrue();
    assertThat(canConnect(newPeer, oldPeer)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE})
  void ignoresSpacesAroundLinesAndNamesUtf16File(String name) throws IOException {
    CredentialFiles.createCertificates(directory, HOSTS, 1);
    NodeCredentials peer = NodeCredentials.load(directory);
    Path file = directory.resolve(name);
    String text = Files.readString(file);

    for (String lineEnd : List.of(" \n", " \t\r\n", "\n  ")) {
      Files.writeString(file, text.replace("\n", lineEnd));
      assertThat(canConnect(NodeCredentials.load(directory), peer)).isTrue();
    }
    for (Charset charset : List.of(StandardCharsets.UTF_16, StandardCharsets.UTF_16LE)) {
      Files.writeString(file, text, charset);
      assertThatThrownBy(() -> NodeCredentials.load(directory))
          .hasMessageContainingAll(file.toString(), "not UTF-16");
    }
  }

  @Test
  void usesP521CertificateForPeersAndClients() throws IOException {
    CredentialFiles.createCertificates(directory, HOSTS, 1, /* keyBitCount= */ 521);
    NodeCredentials node = NodeCredentials.load(directory);
    var httpsContext =
        ReloadingCertificate.loadServerContext(
            directory.resolve(CERTIFICATE_FILE), directory.resolve(KEY_FILE));

    assertThat(canConnect(node, node)).isTrue();
    assertThat(
            ReloadingCertificate.completesHandshake(
                node.getTlsContexts().client(), httpsContext.get()))
        .isTrue();
  }
}
