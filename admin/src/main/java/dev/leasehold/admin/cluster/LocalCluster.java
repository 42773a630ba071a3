package dev.leasehold.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.HttpClients;
import dev.leasehold.admin.client.WorkerSelector;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.store.node.DataDirectory;
import dev.leasehold.transport.machine.Ports;
import dev.leasehold.transport.netty.CredentialFiles;
import dev.leasehold.transport.netty.NodeCredentials;
import dev.leasehold.transport.netty.PortReservation;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine in which every node is its own JVM, with the class path of the calling
 * process. Nothing restarts by itself. {@link #close} kills all nodes; without it they outlive the
 * caller. Methods may be called from several threads for different nodes.
 *
 * <p>The directory holds {@code cluster.json}, {@code credentials/}, {@code admin.token}, {@code
 * logs/NAME.log}, {@code run/NAME.pid} and one data directory per store node.
 */
public final class LocalCluster implements AutoCloseable {
  private static final String LAYOUT_FILE = "cluster.json";
  private static final String CREDENTIALS_DIRECTORY = "credentials";

  /** Exists until the first start has succeeded. Afterwards an empty disk never bootstraps. */
  private static final String BOOTSTRAP_FILE = "bootstrap";

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(40);

  private final Path directory;
  private final NodeCommandLines commandLines = new NodeCommandLines(this);
  private final NodeProbes probes = new NodeProbes(this);
  private final Map<LocalNode, Closeable> portReservations = new ConcurrentHashMap<>();
  private volatile ClusterLayout layout;
  private @Nullable HttpClient http;

  /** Follows the other arguments of the store nodes that this instance starts. */
  private List<String> extraStoreArguments = List.of();

  private LocalCluster(Path directory, ClusterLayout layout) throws IOException {
    this.directory = directory.toRealPath();
    this.layout = layout;
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(LAYOUT_FILE));
  }

  /**
   * Writes the settings of a new cluster and starts nothing.
   *
   * @param firstPort the first of the consecutive ports, or 0 for any free range
   */
  public static LocalCluster create(Path directory, ClusterSize size, int firstPort)
      throws IOException {
    ClusterLayout layout = ClusterLayout.create(size, firstPort);
    if (exists(directory) || Files.exists(directory.resolve("store-1"))) {
      throw new IOException(directory + " already contains the data of a cluster");
    }
    for (LocalNode node : layout.nodes()) {
      requireFreePorts(node);
    }
    PrivateFiles.createDirectories(directory);
    CredentialFiles.createSecret(directory.resolve(CREDENTIALS_DIRECTORY));
    Files.writeString(directory.resolve(BOOTSTRAP_FILE), "");
    layout.write(directory.resolve(LAYOUT_FILE));
    return new LocalCluster(directory, layout);
  }

  /** Opens an existing cluster, whether or not its nodes are running. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new IOException(
          directory + " is not the data directory of a cluster: it has no " + LAYOUT_FILE);
    }
    return new LocalCluster(directory, ClusterLayout.read(directory.resolve(LAYOUT_FILE)));
  }

  /** Creates a cluster on free ports, starts it and deploys {@code worldDirectory}. */
  public static LocalCluster start(Path directory, ClusterSize size, Path worldDirectory)
      throws IOException, InterruptedException {
    return create(directory, size, 0).startWorld(worldDirectory);
  }

  /**
   * Starts the nodes, deploys {@code worldDirectory} and returns this. A failure kills the nodes.
   */
  public LocalCluster startWorld(Path worldDirectory) throws IOException, InterruptedException {
    try {
      startMissingNodes();
      waitUntilReady();
      createAdminClient().deploy(worldDirectory);
      return this;
    } catch (IOException | InterruptedException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public NodeCommandLines getCommandLines() {
    return commandLines;
  }

  public Path getDirectory() {
    return directory;
  }

  public String getClusterId() {
    return layout.clusterId();
  }

  /** Returns the shards as of the first store node's last save, also while it is down. */
  public List<Integer> readShardIds() {
    return DataDirectory.readShardIds(
        getDataDirectory(getStores().getFirst().name()), getShardCount());
  }

  /** Returns the number of shards with which the cluster was created. */
  public int getShardCount() {
    return layout.shardCount();
  }

  public List<LocalNode> getNodes() {
    return layout.nodes();
  }

  public List<LocalNode> getWorkers() {
    return layout.listNodes(NodeRole.WORKER);
  }

  public List<LocalNode> getGateways() {
    return layout.listNodes(NodeRole.GATEWAY);
  }

  /** Returns the nodes that serve the API: the gateways, followed by the workers. */
  public List<LocalNode> getApiNodes() {
    return Stream.concat(getGateways().stream(), getWorkers().stream()).toList();
  }

  /** Returns the nodes that clients should use: the gateways if there are any, else the workers. */
  public List<LocalNode> getClientNodes() {
    return getGateways().isEmpty() ? getWorkers() : getGateways();
  }

  public List<LocalNode> getStores() {
    return layout.listNodes(NodeRole.STORE);
  }

  public LocalNode getNode(String name) {
    return getNodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the cluster has no node '" + name + "'"));
  }

  /** Creates certificates, so that nodes started afterwards use TLS with each other and clients. */
  public void enableTls() throws IOException {
    createCertificates(directory);
  }

  /** Like {@link #enableTls}, for a cluster that is yet to be created in {@code directory}. */
  public static void createCertificates(Path directory) throws IOException {
    PrivateFiles.createDirectories(directory);
    CredentialFiles.createCertificates(
        directory.resolve(CREDENTIALS_DIRECTORY),
        List.of(LocalNode.HOST),
        /* validityDays= */ 3650);
  }

  /** Returns the certificate that clients must trust, or null if the cluster does not use TLS. */
  public @Nullable Path findAuthorityFile() {
    Path file = getCredentialsDirectory().resolve(NodeCredentials.AUTHORITY_FILE);
    return Files.exists(file) ? file : null;
  }

  /** Returns the node's URL, with the scheme that this cluster uses. */
  public URI getUrl(LocalNode node) {
    URI plainUrl = node.toUrl();
    return findAuthorityFile() == null
        ? plainUrl
        : URI.create("https://" + plainUrl.getAuthority());
  }

  public List<URI> getClientUrls() {
    return getClientNodes().stream().map(this::getUrl).toList();
  }

  public List<URI> getWorkerUrls() {
    return getWorkers().stream().map(this::getUrl).toList();
  }

  public Path getDataDirectory(String storeName) {
    return directory.resolve(getNode(storeName).name());
  }

  public Path getLogFile(String name) {
    return getProcess(name).getLogFile();
  }

  public Path getCredentialsDirectory() {
    return directory.resolve(CREDENTIALS_DIRECTORY);
  }

  public Path getAdminTokenFile() {
    return directory.resolve("admin.token");
  }

  public String readAdminToken() throws IOException {
    return PrivateFiles.read(getAdminTokenFile());
  }

  public AdminClient createAdminClient() throws IOException {
    return createAdminClient(getApiNodes(), readAdminToken());
  }

  /**
   * Returns a client that sends {@code token} only to those of {@code workers} that have a process.
   */
  public AdminClient createAdminClient(List<LocalNode> workers, String token) {
    List<URI> urls = workers.stream().map(this::getUrl).toList();
    WorkerSelector selector =
        new WorkerSelector(getHttpClient(), urls, index -> hasProcess(workers.get(index)));
    return new AdminClient(getHttpClient(), selector, token);
  }

  /**
   * Returns whether {@code node} is running or paused, in its own process or in that of {@code
   * dev}.
   */
  boolean hasProcess(LocalNode node) throws IOException {
    return findProcess(node.name()).isPresent() || EmbeddedNodesLock.isHeld(directory);
  }

  /** Returns the node's process if it is running or paused. */
  public Optional<ProcessHandle> findProcess(String name) throws IOException {
    return getProcess(name).find();
  }

  /** Returns the document of {@code cluster status --json}, also while nodes are down or paused. */
  public JsonNode getStatus() throws IOException, InterruptedException {
    return LocalStatus.collect(this, probes);
  }

  /** Adds a node to the settings without starting it. */
  public synchronized LocalNode addNode(NodeRole role) throws IOException {
    saveLayout(layout.addNode(role));
    if (!portReservations.isEmpty()) {
      reserveWorkerPorts();
    }
    return layout.nodes().getLast();
  }

  /**
   * Kills and forgets a store node that the cluster has removed, if it is a local one. Its
   * directory stays.
   */
  public synchronized void removeStore(String name) throws IOException, InterruptedException {
    for (LocalNode store : getStores()) {
      if (store.name().equals(name)) {
        killNode(name);
        saveLayout(layout.removeStore(store));
      }
    }
  }

  /** Changes the port of a worker that is not running. */
  public synchronized void setWorkerPort(String name, int port) throws IOException {
    LocalNode moved = new LocalNode(name, NodeRole.WORKER, port, port);
    saveLayout(
        layout.withNodes(
            getNodes().stream().map(node -> node.name().equals(name) ? moved : node).toList()));
  }

  /**
   * Makes workers that start afterwards serve the world's {@code public} directory, if it has one.
   */
  public synchronized void configureGameDirectory(Path worldDirectory) throws IOException {
    Path gameDirectory = worldDirectory.resolve("public");
    saveLayout(
        layout.withGameDirectory(
            Files.isDirectory(gameDirectory) ? gameDirectory.toRealPath().toString() : null));
  }

  /** Returns the lines that tell a user where to connect. */
  public String describeEndpoints() {
    URI url = getClientUrls().getFirst();
    return (findGameDirectory().isPresent() ? "Game:        " + url + "/\n" : "")
        + String.join(
            "\n",
            "API:         " + url,
            "Console:     " + url + "/console",
            "Admin token: " + getAdminTokenFile(),
            "Commands:    leasehold COMMAND --data-dir " + directory);
  }

  Optional<Path> findGameDirectory() {
    return Optional.ofNullable(layout.gameDirectory()).map(Path::of).filter(Files::isDirectory);
  }

  boolean isBootstrapping() {
    return Files.exists(directory.resolve(BOOTSTRAP_FILE));
  }

  private void saveLayout(ClusterLayout changed) throws IOException {
    changed.write(directory.resolve(LAYOUT_FILE));
    layout = changed;
  }

  /**
   * Holds a {@link PortReservation} for each worker and gateway until {@link #close}, so that
   * clients may keep all URLs while workers are killed. It covers workers that are added later, but
   * none that is running already.
   */
  public void reserveWorkerPorts() throws IOException {
    for (LocalNode worker : getApiNodes()) {
      if (hasReservedPort(worker) || hasProcess(worker)) {
        continue;
      }
      requireFreePorts(worker);
      portReservations.put(
          worker,
          PortReservation.reserveAddress(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), worker.port())));
    }
  }

  boolean hasReservedPort(LocalNode node) {
    return portReservations.containsKey(node);
  }

  /** Starts every node that has no process, and returns those nodes without waiting for them. */
  public List<LocalNode> startMissingNodes() throws IOException {
    List<LocalNode> missing = new ArrayList<>();
    for (LocalNode node : Stream.concat(getStores().stream(), getApiNodes().stream()).toList()) {
      if (findProcess(node.name()).isEmpty()) {
        if (!hasReservedPort(node)) {
          requireFreePorts(node);
        }
        missing.add(node);
      }
    }
    for (LocalNode node : missing) {
      startNode(node.name());
    }
    return missing;
  }

  /** Starts one node without waiting for it. */
  public void startNode(String name) throws IOException {
    LocalNode node = getNode(name);
    if (findProcess(name).isPresent()) {
      throw new IOException(name + " is already running");
    }
    List<String> arguments = new ArrayList<>(commandLines.buildArguments(node));
    if (node.role() == NodeRole.STORE) {
      arguments.addAll(extraStoreArguments);
    }
    getProcess(name).start(commandLines.buildJvmOptions(node), arguments);
  }

  public void setExtraStoreArguments(List<String> arguments) {
    extraStoreArguments = List.copyOf(arguments);
  }

  /** Waits until every node is ready. Fails at once, with its log, if one has no process. */
  public void waitUntilReady() throws IOException, InterruptedException {
    probes.waitUntilReady(getNodes());
    completeBootstrap();
  }

  /**
   * Waits until {@code startedNodes} and at least one worker are ready. Other workers get 5 s to
   * reconnect, so a paused or drained one does not make it fail.
   */
  public void waitUntilServing(List<LocalNode> startedNodes)
      throws IOException, InterruptedException {
    probes.waitUntilReady(startedNodes);
    probes.waitForWorkers();
    completeBootstrap();
  }

  /** Waits until the node {@code name} is ready. */
  public void waitUntilReady(String name) throws IOException, InterruptedException {
    probes.waitUntilReady(List.of(getNode(name)));
  }

  /** Records that the cluster exists, so that no store node is started with --bootstrap again. */
  public void completeBootstrap() throws IOException {
    if (Files.deleteIfExists(directory.resolve(BOOTSTRAP_FILE))) {
      try (FileChannel channel = FileChannel.open(directory)) {
        channel.force(true);
      }
    }
  }

  /** Sends SIGKILL and waits until the process has ended. */
  public void killNode(String name) throws IOException, InterruptedException {
    terminate(List.of(getNode(name)), /* force= */ true);
  }

  /** Sends SIGTERM, on which the node drains, and waits until the process has ended. */
  public void stopNode(String name) throws IOException, InterruptedException {
    terminate(List.of(getNode(name)), /* force= */ false);
  }

  /** Sends SIGSTOP. */
  public void pauseNode(String name) throws IOException, InterruptedException {
    getProcess(name).sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resumeNode(String name) throws IOException, InterruptedException {
    getProcess(name).sendSignal("CONT");
  }

  /** Sends SIGKILL to every node, and then waits until all have ended. */
  public void killAllNodes() throws IOException, InterruptedException {
    terminate(getNodes(), /* force= */ true);
  }

  /** Makes the JVM kill the nodes when it exits, also on a signal. */
  public void killNodesOnExit() {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    close();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }));
  }

  @Override
  public void close() throws IOException {
    try {
      killAllNodes();
      for (Closeable reservation : portReservations.values()) {
        reservation.close();
      }
      portReservations.clear();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for killed nodes to exit");
    }
  }

  private void terminate(List<LocalNode> nodes, boolean force)
      throws IOException, InterruptedException {
    Map<String, ProcessHandle> processes = new LinkedHashMap<>();
    for (LocalNode node : nodes) {
      findProcess(node.name()).ifPresent(process -> processes.put(node.name(), process));
    }
    processes.values().forEach(force ? ProcessHandle::destroyForcibly : ProcessHandle::destroy);
    for (Map.Entry<String, ProcessHandle> entry : processes.entrySet()) {
      if (!getProcess(entry.getKey()).waitForExit(entry.getValue(), STOP_TIMEOUT)) {
        throw new IOException(
            "%s (pid %d) has not exited after %d s"
                .formatted(entry.getKey(), entry.getValue().pid(), STOP_TIMEOUT.toSeconds()));
      }
    }
  }

  NodeProcess getProcess(String name) {
    return new NodeProcess(directory, getNode(name));
  }

  /** Creates the client on first use, because that takes longer than starting the processes. */
  synchronized HttpClient getHttpClient() {
    if (http == null) {
      http = HttpClients.createBuilder(findAuthorityFile()).build();
    }
    return http;
  }

  private static void requireFreePorts(LocalNode node) throws IOException {
    for (int port : new int[] {node.port(), node.httpPort()}) {
      if (!Ports.isFree(port)) {
        throw new IOException("port %d, which %s needs, is in use".formatted(port, node.name()));
      }
    }
  }
}
