package dev.leasehold.server;

import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.transport.netty.NettyNetwork;
import dev.leasehold.transport.netty.NodeCredentials;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all nodes share. */
public final class NodeOptions extends StoreConnectionOptions {
  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Name of this node, unique in the cluster.")
  public String name = "";

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "Address to listen on. Any but loopback requires TLS. Default: 127.0.0.1.")
  public String host = LocalNode.HOST;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description =
          "Failure domain. The replicas and the workers of a shard are spread over the zones.")
  public @Nullable String zone;

  @Override
  public NettyNetwork createNetwork() throws IOException {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
      throw new IllegalArgumentException(
          "--name (" + name + ") must have 1 to 63 letters, digits, '.', '_' or '-'");
    }
    return super.createNetwork();
  }

  /** Returns the context for HTTPS with the node certificate, or null if there is none. */
  @Nullable Supplier<SslContext> createSslContext() throws IOException {
    return NodeCredentials.load(credentialsDirectory).getHttpsContext();
  }

  static String formatUrl(boolean hasTls, String host, int port) {
    boolean needsBrackets = host.contains(":") && !host.startsWith("[");
    return (hasTls ? "https://" : "http://")
        + (needsBrackets ? "[" + host + "]" : host)
        + ":"
        + port;
  }
}
