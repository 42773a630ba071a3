package dev.leasehold.server;

import dev.leasehold.gateway.GatewayConfig;
import dev.leasehold.transport.netty.ReloadingCertificate;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that only a worker has. */
public final class WorkerOptions {
  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Port of the HTTP and WebSocket API. Default: 7400.")
  int port = 7400;

  @Option(
      names = "--advertised-url",
      paramLabel = "URL",
      description = "URL that 'cluster status' shows. Default: from --host and --port.")
  @Nullable String advertisedUrl;

  @Option(
      names = "--admin-token-file",
      paramLabel = "FILE",
      description = "Keep a valid admin token in this file, readable only by its owner.")
  @Nullable Path adminTokenFile;

  @Option(
      names = "--executors",
      paramLabel = "N",
      description =
          "Threads that run scripts. Default: half the cores, and at most one per 32 MiB of heap.")
  int executorCount =
      selectExecutorCount(
          Runtime.getRuntime().availableProcessors(), Runtime.getRuntime().maxMemory());

  @Option(
      names = "--gateway-threads",
      paramLabel = "N",
      description = "Threads that serve clients. Default: an eighth of the cores.")
  int gatewayThreadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 8);

  @Option(
      names = "--player-rate-limit",
      paramLabel = "N",
      description =
          "Requests per second that one player may send to this worker. Default: ${DEFAULT-VALUE}.")
  int playerRequestsPerSecond = GatewayConfig.DEFAULT_PLAYER_REQUESTS_PER_SECOND;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description =
          "PEM certificate chain for the API. Default: the node certificate, if there is one.")
  @Nullable Path certificateFile;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "PEM private key of --tls-certificate.")
  @Nullable Path keyFile;

  @Option(
      names = "--game-dir",
      paramLabel = "DIR",
      description =
          "Serve this directory at /, and give anyone a guest player token. For development; loopback only.")
  @Nullable Path gameDirectory;

  /** Returns null for plain HTTP. */
  @Nullable Supplier<SslContext> createSslContext(NodeOptions node) throws IOException {
    if (certificateFile == null && keyFile == null) {
      return node.createSslContext();
    }
    if (certificateFile == null || keyFile == null) {
      throw new IllegalArgumentException("--tls-certificate and --tls-key must be given together");
    }
    return ReloadingCertificate.loadServerContext(certificateFile, keyFile);
  }

  /** Each executor has a script engine and buffers of its own, which a small heap must hold. */
  static int selectExecutorCount(int processorCount, long heapBytes) {
    return Math.max(1, (int) Math.min(processorCount / 2, heapBytes / (32 << 20)));
  }
}
