package dev.leasehold.server;

import dev.leasehold.gateway.GatewayConfig;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.transport.netty.ReloadingCertificate;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the API server, which workers and gateways share. */
public final class GatewayOptions {
  /** Each thread has its own budget of unanswered calls, which a worker takes from its objects. */
  private static final long WORKER_HEAP_BYTES_PER_THREAD = 1 << 30;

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
      names = "--gateway-threads",
      paramLabel = "N",
      description =
          "Threads that serve clients. Default: half the cores; in a worker, at most one per GiB of heap.")
  @Nullable Integer threadCount;

  @Option(
      names = "--player-rate-limit",
      paramLabel = "N",
      description =
          "Requests per second that one player may send to this node. Default: ${DEFAULT-VALUE}.")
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

  int selectThreadCount(NodeRole role) {
    if (threadCount == null) {
      int halfCount = Runtime.getRuntime().availableProcessors() / 2;
      long heapLimit = Runtime.getRuntime().maxMemory() / WORKER_HEAP_BYTES_PER_THREAD;
      return Math.clamp(
          role == NodeRole.GATEWAY ? halfCount : heapLimit, 1, Math.max(1, halfCount));
    }
    if (threadCount < 1) {
      throw new IllegalArgumentException(
          "--gateway-threads (" + threadCount + ") must be at least 1");
    }
    return threadCount;
  }
}
