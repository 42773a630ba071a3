package dev.leasehold.benchmark.access;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.protocol.control.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster under test: one that was started for the run, or one that was already running. */
public final class TargetCluster implements AutoCloseable {
  /** A node; {@code process} is null if it runs on another machine. */
  public record Node(String name, NodeRole role, URI url, @Nullable ProcessHandle process) {
    public boolean isWorker() {
      return role == NodeRole.WORKER;
    }

    public boolean isStore() {
      return role == NodeRole.STORE;
    }
  }

  private final @Nullable LocalCluster local;
  private final @Nullable OtherInstallation installation;
  private final boolean ownsNodes;
  private final AdminClient admin;
  private final @Nullable Path authorityFile;
  private final ClusterApi api;
  private Consumer<List<URI>> gatewayListener = _ -> {};
  private volatile List<Node> runningNodes = List.of();

  /** Without the stopped nodes: another program may listen on their ports. */
  private volatile List<URI> apiUrls;

  /** The URLs of the nodes that were ever seen to be separate gateways. */
  private final Set<URI> separateGatewayUrls = ConcurrentHashMap.newKeySet();

  /** Also without the silent workers. */
  private volatile List<URI> answeringUrls;

  private TargetCluster(
      @Nullable LocalCluster local,
      @Nullable OtherInstallation installation,
      boolean ownsNodes,
      AdminClient admin,
      @Nullable Path authorityFile)
      throws IOException {
    this.local = local;
    this.installation = installation;
    this.ownsNodes = ownsNodes;
    this.admin = admin;
    this.authorityFile = authorityFile;
    apiUrls = admin.getUrls();
    answeringUrls = apiUrls;
    api = new ClusterApi(() -> answeringUrls, admin.getToken(), authorityFile);
    refreshNodes();
  }

  /** Uses a cluster whose processes cannot be signalled, and are measured by their metrics only. */
  public static TargetCluster connect(AdminClient admin, @Nullable Path authorityFile)
      throws IOException {
    return new TargetCluster(null, null, /* ownsNodes= */ false, admin, authorityFile);
  }

  /**
   * Starts the missing nodes. If none was running, all are killed on close or when the JVM exits.
   */
  public static TargetCluster start(LocalCluster local) throws IOException, InterruptedException {
    local.reserveWorkerPorts();
    boolean ownsNodes = local.startMissingNodes().size() == local.getNodes().size();
    if (ownsNodes) {
      local.killNodesOnExit();
    }
    local.waitUntilReady();
    return new TargetCluster(
        local, null, ownsNodes, local.createAdminClient(), local.findAuthorityFile());
  }

  /** Starts the nodes of another version. All are killed on close or when the JVM exits. */
  public static TargetCluster start(OtherInstallation installation, Path directory)
      throws IOException, InterruptedException {
    try {
      installation.startCluster(directory);
    } finally {
      if (LocalCluster.exists(directory)) {
        LocalCluster.open(directory).killNodesOnExit();
      }
    }
    LocalCluster local = LocalCluster.open(directory);
    return new TargetCluster(
        local,
        installation,
        /* ownsNodes= */ true,
        local.createAdminClient(),
        local.findAuthorityFile());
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

  public boolean isLocal() {
    return local != null;
  }

  public LocalCluster getLocalCluster() {
    return requireNonNull(local, "the cluster is not local");
  }

  public @Nullable OtherInstallation getOtherInstallation() {
    return installation;
  }

  /** Returns the URLs to which players may send their tokens. They find silent ones themselves. */
  public List<URI> getGatewayUrls() {
    return Collections.disjoint(admin.getUrls(), separateGatewayUrls)
        ? apiUrls
        : apiUrls.stream().filter(separateGatewayUrls::contains).toList();
  }

  /**
   * Gives {@code listener} the result of {@link #getGatewayUrls} now, and before each change ends.
   */
  public synchronized void setGatewayListener(Consumer<List<URI>> listener) {
    gatewayListener = listener;
    listener.accept(getGatewayUrls());
  }

  public List<Node> listWorkers() {
    return runningNodes.stream().filter(Node::isWorker).toList();
  }

  /** Returns the nodes that were running at the last refresh and have not been excluded since. */
  public List<Node> getRunningNodes() {
    return runningNodes;
  }

  public Node getRunningNode(String name) {
    return runningNodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the cluster has no running node '" + name + "'"));
  }

  /** Stops the benchmark's own requests to a node that is about to be paused. */
  public synchronized void excludeSilentNode(Node node) {
    runningNodes = runningNodes.stream().filter(other -> !other.equals(node)).toList();
    answeringUrls = answeringUrls.stream().filter(url -> !url.equals(node.url())).toList();
  }

  /** Also stops the players' new connections to a node that is about to end. */
  public synchronized void excludeStoppedNode(Node node) {
    excludeSilentNode(node);
    excludeDrainingNode(node);
  }

  /**
   * Stops new requests and connections to a node, but still reads its metrics. Otherwise the ticks
   * that it runs during its drain would count as missing.
   */
  public synchronized void excludeDrainingNode(Node node) {
    answeringUrls = answeringUrls.stream().filter(url -> !url.equals(node.url())).toList();
    apiUrls = apiUrls.stream().filter(url -> !url.equals(node.url())).toList();
    gatewayListener.accept(getGatewayUrls());
  }

  /** Restarts the nodes that were killed, waits until all are ready, and ends all exclusions. */
  public void restartMissingNodes() throws IOException, InterruptedException {
    if (installation == null) {
      getLocalCluster().startMissingNodes();
    } else {
      installation.startCluster(getLocalCluster().getDirectory());
    }
    getLocalCluster().waitUntilReady();
    refreshNodes();
  }

  /** Ends the exclusion of each node that is running. */
  public synchronized void refreshNodes() throws IOException {
    List<Node> nodes = new ArrayList<>();
    if (local == null) {
      for (JsonNode node : api.getStatus().path("nodes")) {
        String url = node.path("url").asText();
        if (node.path("up").booleanValue() && url.startsWith("http")) {
          nodes.add(
              new Node(
                  node.path("name").asText(),
                  NodeRole.valueOf(node.path("role").asText().toUpperCase(Locale.ROOT)),
                  URI.create(url),
                  null));
        }
      }
    } else {
      for (LocalNode node : local.getNodes()) {
        local
            .findProcess(node.name())
            .ifPresent(
                process ->
                    nodes.add(new Node(node.name(), node.role(), local.getUrl(node), process)));
      }
    }
    runningNodes = nodes;
    List<URI> runningUrls = nodes.stream().map(Node::url).toList();
    apiUrls =
        admin.getUrls().stream()
            .distinct()
            .filter(url -> local != null || apiUrls.contains(url) || runningUrls.contains(url))
            .toList();
    answeringUrls = apiUrls;
    nodes.stream()
        .filter(node -> node.role() == NodeRole.GATEWAY)
        .forEach(node -> separateGatewayUrls.add(node.url()));
    gatewayListener.accept(getGatewayUrls());
  }

  @Override
  public void close() throws IOException {
    if (ownsNodes) {
      getLocalCluster().close();
    }
  }
}
