package dev.leasehold.benchmark.access;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.protocol.control.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster under test: one that was started for the run, or one that was already running. */
public final class TargetCluster implements AutoCloseable {
  /** A node; {@code process} is null if it runs on another machine. */
  public record Node(String name, boolean isWorker, URI url, @Nullable ProcessHandle process) {}

  private final @Nullable LocalCluster local;
  private final AdminClient admin;
  private final @Nullable Path authorityFile;
  private final ClusterApi api;
  private @Nullable Thread shutdownHook;
  private volatile List<Node> runningNodes = List.of();

  private TargetCluster(
      @Nullable LocalCluster local, AdminClient admin, @Nullable Path authorityFile)
      throws IOException {
    this.local = local;
    this.admin = admin;
    this.authorityFile = authorityFile;
    api = new ClusterApi(admin.getUrls(), admin.getToken(), authorityFile);
    refreshNodes();
  }

  /** Uses a cluster whose processes can be neither measured nor made to fail. */
  public static TargetCluster connect(AdminClient admin, @Nullable Path authorityFile)
      throws IOException {
    return new TargetCluster(null, admin, authorityFile);
  }

  /**
   * Starts the missing nodes. If none was running, all are killed on close or when the JVM exits.
   */
  public static TargetCluster start(LocalCluster local) throws IOException, InterruptedException {
    Thread shutdownHook = null;
    if (local.startMissingNodes().size() == local.getNodes().size()) {
      shutdownHook = new Thread(() -> killNodes(local));
      Runtime.getRuntime().addShutdownHook(shutdownHook);
    }
    local.waitUntilReady();
    var cluster = new TargetCluster(local, local.createAdminClient(), local.findAuthorityFile());
    cluster.shutdownHook = shutdownHook;
    return cluster;
  }

  public ClusterApi getApi() {
    return api;
  }

  /** Returns the certificate to trust for TLS in place of the system's, if there is one. */
  public @Nullable Path getAuthorityFile() {
    return authorityFile;
  }

  public AdminClient getAdminClient() {
    return admin;
  }

  public LocalCluster getLocalCluster() {
    if (local == null) {
      throw new IllegalArgumentException("node faults need a local cluster, not --url");
    }
    return local;
  }

  /** Returns the nodes that were running at the last refresh and have not been excluded since. */
  public List<Node> getRunningNodes() {
    return runningNodes;
  }

  /** Stops the sampling of a node that is about to fail. */
  public synchronized void excludeNode(String name) {
    runningNodes = runningNodes.stream().filter(node -> !node.name().equals(name)).toList();
  }

  /** Restarts the nodes that were killed, and waits until all are ready. */
  public void restartMissingNodes() throws IOException, InterruptedException {
    getLocalCluster().startMissingNodes();
    refreshNodes();
    getLocalCluster().waitUntilReady();
  }

  private synchronized void refreshNodes() throws IOException {
    List<Node> nodes = new ArrayList<>();
    if (local == null) {
      for (JsonNode node : api.getStatus().path("nodes")) {
        if (node.path("up").booleanValue() && node.path("role").asText().equals("worker")) {
          nodes.add(
              new Node(
                  node.path("name").asText(), true, URI.create(node.path("url").asText()), null));
        }
      }
    } else {
      for (LocalNode node : local.getNodes()) {
        local
            .findProcess(node.name())
            .ifPresent(
                process ->
                    nodes.add(
                        new Node(
                            node.name(),
                            node.role() == NodeRole.WORKER,
                            local.getUrl(node),
                            process)));
      }
    }
    runningNodes = nodes;
  }

  private static void killNodes(LocalCluster local) {
    try {
      local.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    if (shutdownHook != null) {
      killNodes(getLocalCluster());
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }
}
