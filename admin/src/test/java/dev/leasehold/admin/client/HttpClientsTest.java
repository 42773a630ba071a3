package dev.leasehold.admin.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.transport.netty.CredentialFiles;
import dev.leasehold.transport.netty.NodeCredentials;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class HttpClientsTest {
  @Test
  void acceptsTrailingSpacesAndNamesUtf16(@TempDir Path directory) throws IOException {
    CredentialFiles.createCertificates(directory, List.of("localhost"), 1);
    Path file = directory.resolve(NodeCredentials.AUTHORITY_FILE);
    String text = Files.readString(file);

    for (String variant :
        List.of(text.replace("\n", " \n"), text.replace("\n", " \t\r\n"), "\uFEFF" + text)) {
      Files.writeString(file, variant);
      assertThatCode(() -> HttpClients.createBuilder(file)).as(variant).doesNotThrowAnyException();
    }
    for (Charset charset : List.of(StandardCharsets.UTF_16, StandardCharsets.UTF_16LE)) {
      Files.writeString(file, text, charset);
      assertThatThrownBy(() -> HttpClients.createBuilder(file))
          .hasMessageContainingAll(file.toString(), "not UTF-16");
    }
  }

  @Test
  void refusesEmptyAuthorityFile(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("ca.pem"));

    assertThatThrownBy(() -> HttpClients.createBuilder(file))
        .hasMessageContaining(file + " has no certificate");
  }
}
