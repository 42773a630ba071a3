package dev.leasehold.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.transport.machine.TextFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * What a node needs to authenticate its peers: a secret that all nodes of the cluster share and,
 * for mutual TLS, a certificate signed by the cluster's own certificate authority.
 */
public final class NodeCredentials {
  public static final String SECRET_FILE = "cluster.secret";
  public static final String AUTHORITY_FILE = "ca.pem";
  public static final String CERTIFICATE_FILE = "node.pem";
  public static final String KEY_FILE = "node.key";

  private static final int MIN_SECRET_LENGTH = 32;
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SecretKeySpec secret;
  private final @Nullable Supplier<TlsContexts> tls;

  record TlsContexts(SslContext client, SslContext server, SslContext https) {}

  private NodeCredentials(String secret, @Nullable Supplier<TlsContexts> tls) {
    this.secret = new SecretKeySpec(secret.getBytes(UTF_8), MAC_ALGORITHM);
    this.tls = tls;
  }

  /** Creates a random secret without TLS, for nodes that run in one process. */
  public static NodeCredentials createEphemeral() {
    return new NodeCredentials(generateSecret(), null);
  }

  /**
   * Reads the secret and any TLS certificates that {@link CredentialFiles} wrote to {@code
   * directory}.
   */
  public static NodeCredentials load(Path directory) throws IOException {
    Path secretFile = directory.resolve(SECRET_FILE);
    String secret = TextFiles.readUtf8(requireFile(secretFile)).replace("\uFEFF", "").strip();
    if (secret.length() < MIN_SECRET_LENGTH) {
      throw new IOException(
          "%s has %d characters; at least %d are required"
              .formatted(secretFile, secret.length(), MIN_SECRET_LENGTH));
    }
    if (Stream.of(AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE)
        .map(directory::resolve)
        .noneMatch(Files::exists)) {
      return new NodeCredentials(secret, null);
    }
    Path authorityFile = requireFile(directory.resolve(AUTHORITY_FILE));
    return new NodeCredentials(
        secret,
        new ReloadingCertificate<>(
            requireFile(directory.resolve(CERTIFICATE_FILE)),
            requireFile(directory.resolve(KEY_FILE)),
            authorityFile,
            files -> createCheckedContexts(files, directory)));
  }

  private static TlsContexts createCheckedContexts(
      ReloadingCertificate.PemFiles files, Path directory) throws IOException {
    for (SslProvider provider : ReloadingCertificate.PROVIDERS) {
      TlsContexts contexts = createTlsContexts(files, provider);
      if (ReloadingCertificate.completesHandshake(contexts.client(), contexts.server())) {
        return contexts;
      }
    }
    throw new IOException(
        "%s is not signed by an authority in %s, has expired, or is not valid for both clients and servers"
            .formatted(directory.resolve(CERTIFICATE_FILE), directory.resolve(AUTHORITY_FILE)));
  }

  private static TlsContexts createTlsContexts(
      ReloadingCertificate.PemFiles files, SslProvider provider) throws IOException {
    // The authority signs only this cluster's nodes, which are equally trusted. A host name check
    // would add nothing and would require new certificates whenever a node is added.
    SslContext client =
        files
            .createClientBuilder()
            .sslProvider(provider)
            .trustManager(new ByteArrayInputStream(files.authorities()))
            .endpointIdentificationAlgorithm(null)
            .protocols("TLSv1.3")
            .build();
    SslContext server =
        files
            .createServerBuilder()
            .sslProvider(provider)
            .trustManager(new ByteArrayInputStream(files.authorities()))
            .clientAuth(ClientAuth.REQUIRE)
            .protocols("TLSv1.3")
            .build();
    return new TlsContexts(client, server, files.createServerBuilder().build());
  }

  public boolean hasTls() {
    return tls != null;
  }

  /** Returns the context for HTTPS with the accepted node certificate, or null without TLS. */
  public @Nullable Supplier<SslContext> getHttpsContext() {
    Supplier<TlsContexts> contexts = tls;
    return contexts == null ? null : () -> contexts.get().https();
  }

  @Nullable TlsContexts getTlsContexts() {
    return tls == null ? null : tls.get();
  }

  static String generateSecret() {
    return HexFormat.of().formatHex(generateRandomBytes(32));
  }

  static byte[] generateRandomBytes(int length) {
    byte[] bytes = new byte[length];
    RANDOM.nextBytes(bytes);
    return bytes;
  }

  /** Proves knowledge of the secret. {@code isClient} keeps a proof from being reflected. */
  byte[] computeProof(boolean isClient, byte[] proverNonce, byte[] verifierNonce) {
    try {
      Mac mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(secret);
      mac.update((byte) (isClient ? 1 : 0));
      mac.update(proverNonce);
      return mac.doFinal(verifierNonce);
    } catch (GeneralSecurityException error) {
      throw new IllegalStateException(MAC_ALGORITHM + " is unavailable", error);
    }
  }

  private static Path requireFile(Path file) throws IOException {
    if (!Files.isReadable(file)) {
      throw new IOException("Credentials file " + file + " is missing or unreadable");
    }
    return file;
  }
}
