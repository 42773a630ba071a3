package dev.leasehold.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS contexts that follow a PEM certificate and key on disk. A changed pair is used once it has
 * completed a handshake, so a renewal may replace the two files one after the other. Thread-safe.
 */
public final class ReloadingCertificate<T> implements Supplier<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingCertificate.class);
  private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;

  /** The content of both files. */
  record PemPair(byte[] chain, byte[] key) {
    SslContextBuilder createServerBuilder() {
      return SslContextBuilder.forServer(
          new ByteArrayInputStream(chain), new ByteArrayInputStream(key));
    }

    SslContextBuilder createClientBuilder() {
      return SslContextBuilder.forClient()
          .keyManager(new ByteArrayInputStream(chain), new ByteArrayInputStream(key));
    }
  }

  interface ContextFactory<T> {
    T createContexts(PemPair pair) throws IOException;
  }

  private final Path certificateFile;
  private final Path keyFile;
  private final ContextFactory<T> factory;
  private PemPair pair;
  private T contexts;
  private long lastCheckNanos = System.nanoTime();
  private String lastError = "";

  ReloadingCertificate(Path certificateFile, Path keyFile, ContextFactory<T> factory)
      throws IOException {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    this.factory = factory;
    pair = readPair();
    contexts = createCheckedContexts(pair);
  }

  /**
   * Returns the context of a server whose clients have no certificates.
   *
   * @throws IOException if a file is unusable, or the key does not belong to the certificate
   */
  public static Supplier<SslContext> loadServerContext(Path certificateFile, Path keyFile)
      throws IOException {
    return new ReloadingCertificate<>(
        certificateFile, keyFile, pair -> pair.createServerBuilder().build());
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
      PemPair current = readPair();
      if (!Arrays.equals(current.chain(), pair.chain())
          || !Arrays.equals(current.key(), pair.key())) {
        contexts = createCheckedContexts(current);
        pair = current;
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

  private PemPair readPair() throws IOException {
    return new PemPair(Files.readAllBytes(certificateFile), Files.readAllBytes(keyFile));
  }

  private T createCheckedContexts(PemPair candidate) throws IOException {
    try {
      if (!completesHandshake(candidate.createServerBuilder().build())) {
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
  private static boolean completesHandshake(SslContext serverContext) throws IOException {
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel server =
        new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound((Object) client.readOutbound());
        while (!server.outboundMessages().isEmpty()) {
          client.writeInbound((Object) server.readOutbound());
        }
      }
      return clientHandler.handshakeFuture().isSuccess();
    } catch (DecoderException _) {
      return false;
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }
}
