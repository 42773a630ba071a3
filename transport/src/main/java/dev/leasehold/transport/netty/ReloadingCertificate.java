package dev.leasehold.transport.netty;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS contexts that follow PEM files on disk. Changed files are used once they have completed a
 * handshake together, so a renewal may replace them in any order. Thread-safe.
 */
public final class ReloadingCertificate<T> implements Supplier<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingCertificate.class);
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

  /** In order of preference. BoringSSL can sign with a P-521 key, but not verify the signature. */
  static final List<SslProvider> PROVIDERS =
      List.of(SslContext.defaultClientProvider(), SslProvider.JDK);

  /** The content of the files. {@code authorities} is empty if peers have no certificates. */
  record PemFiles(byte[] chain, byte[] key, byte[] authorities) {
    SslContextBuilder createServerBuilder() {
      return SslContextBuilder.forServer(
          new ByteArrayInputStream(chain), new ByteArrayInputStream(key));
    }

    SslContextBuilder createClientBuilder() {
      return SslContextBuilder.forClient()
          .keyManager(new ByteArrayInputStream(chain), new ByteArrayInputStream(key));
    }

    private boolean hasSameContent(PemFiles other) {
      return Arrays.equals(chain, other.chain)
          && Arrays.equals(key, other.key)
          && Arrays.equals(authorities, other.authorities);
    }
  }

  interface ContextFactory<T> {
    T createContexts(PemFiles files) throws IOException;
  }

  private final Path certificateFile;
  private final Path keyFile;
  private final @Nullable Path authorityFile;
  private final ContextFactory<T> factory;
  private PemFiles files;
  private T contexts;
  private long lastCheckNanos = System.nanoTime();
  private String lastError = "";

  ReloadingCertificate(
      Path certificateFile, Path keyFile, @Nullable Path authorityFile, ContextFactory<T> factory)
      throws IOException {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    this.authorityFile = authorityFile;
    this.factory = factory;
    files = readFiles();
    contexts = createCheckedContexts(files);
  }

  /**
   * Returns the context of a server whose clients have no certificates.
   *
   * @throws IOException if a file is unusable, or the key does not belong to the certificate
   */
  public static Supplier<SslContext> loadServerContext(Path certificateFile, Path keyFile)
      throws IOException {
    return new ReloadingCertificate<>(
        certificateFile, keyFile, null, files -> files.createServerBuilder().build());
  }

  /** Returns the contexts for a new connection. It reads the files at most once a second. */
  @Override
  public synchronized T get() {
    if (System.nanoTime() - lastCheckNanos >= CHECK_INTERVAL_NANOS) {
      reloadIfChanged();
      lastCheckNanos = System.nanoTime();
    }
    return contexts;
  }

  private void reloadIfChanged() {
    try {
      PemFiles current = readFiles();
      if (!current.hasSameContent(files)) {
        contexts = createCheckedContexts(current);
        files = current;
        LOGGER.info("Loaded the new certificate in {}", certificateFile);
      }
      lastError = "";
    } catch (IOException error) {
      if (!error.toString().equals(lastError)) {
        lastError = error.toString();
        LOGGER.warn("Keeping the previous certificate: {}", lastError);
      }
    }
  }

  private PemFiles readFiles() throws IOException {
    return new PemFiles(
        readPem(certificateFile),
        readPem(keyFile),
        authorityFile == null ? new byte[0] : readPem(authorityFile));
  }

  /** Strips each line, because Netty ends a block's content at the first space. */
  private static byte[] readPem(Path file) throws IOException {
    // PEM is ASCII, but the comments around its blocks can have any bytes.
    String text = Files.readString(file, ISO_8859_1);
    if (!text.contains("-BEGIN")) {
      throw new IOException(
          "cannot use %s: it has no BEGIN line; expected PEM text in ASCII or UTF-8, not UTF-16 or DER"
              .formatted(file));
    }
    return text.lines().map(String::strip).collect(Collectors.joining("\n")).getBytes(ISO_8859_1);
  }

  private T createCheckedContexts(PemFiles candidate) throws IOException {
    try {
      if (!hasMatchingKey(candidate.createServerBuilder().build())) {
        throw new IOException(
            "the key in %s does not match the first certificate in %s, or has a type that TLS cannot use"
                .formatted(keyFile, certificateFile));
      }
      return factory.createContexts(candidate);
    } catch (IllegalArgumentException error) {
      throw new IOException(
          "cannot use %s with %s: %s".formatted(certificateFile, keyFile, error.getMessage()),
          error);
    }
  }

  /** The in-memory client accepts any issuer, but verifies the signature of the server's key. */
  private static boolean hasMatchingKey(SslContext serverContext) throws IOException {
    for (SslProvider provider : PROVIDERS) {
      SslContext clientContext =
          SslContextBuilder.forClient()
              .sslProvider(provider)
              .trustManager(InsecureTrustManagerFactory.INSTANCE)
              .endpointIdentificationAlgorithm(null)
              .build();
      if (completesHandshake(clientContext, serverContext)) {
        return true;
      }
    }
    return false;
  }

  static boolean completesHandshake(SslContext clientContext, SslContext serverContext) {
    SslHandler clientHandler = clientContext.newHandler(ByteBufAllocator.DEFAULT);
    SslHandler serverHandler = serverContext.newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server = new EmbeddedChannel(serverHandler);
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound((Object) client.readOutbound());
        while (!server.outboundMessages().isEmpty()) {
          client.writeInbound((Object) server.readOutbound());
        }
      }
      return clientHandler.handshakeFuture().isSuccess()
          && serverHandler.handshakeFuture().isSuccess();
    } catch (DecoderException _) {
      return false;
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }
}
