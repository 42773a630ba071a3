package dev.leasehold.admin.cluster;

import dev.leasehold.protocol.control.NodeRole;
import java.net.URI;

/**
 * One node of a {@link LocalCluster}. Its ports do not change across restarts.
 *
 * @param port the API port of a worker or gateway, or the port on which a store node accepts other
 *     nodes
 * @param httpPort the port of {@code /healthz}, {@code /readyz} and {@code /metrics}; except on a
 *     store node, it equals {@code port}
 */
public record LocalNode(String name, NodeRole role, int port, int httpPort) {
  public static final String HOST = "127.0.0.1";

  /** Returns {@code host:port}. */
  public String formatAddress() {
    return HOST + ":" + port;
  }

  /** Returns the base URL of the node's HTTP server. */
  public URI toUrl() {
    return URI.create("http://" + HOST + ":" + httpPort);
  }
}
