package dev.leasehold.testkit.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** HTTP clients for clusters that may use TLS with their own certificate authority. */
public final class HttpClients {
  private HttpClients() {}

  /**
   * Returns a builder that trusts the PEM certificates in {@code authorityFile}, if it is given.
   */
  public static HttpClient.Builder createBuilder(@Nullable Path authorityFile) {
    HttpClient.Builder builder = AdminClient.createHttpClientBuilder();
    try {
      return authorityFile == null ? builder : builder.sslContext(createSslContext(authorityFile));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static SSLContext createSslContext(Path certificateFile) throws IOException {
    try (InputStream input = Files.newInputStream(certificateFile)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(certificateFile + " is not a PEM certificate", e);
    }
  }
}
