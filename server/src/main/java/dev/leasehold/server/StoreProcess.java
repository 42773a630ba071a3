package dev.leasehold.server;

import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.gateway.http.HttpServer;
import dev.leasehold.gateway.http.ProbeRoutes;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.control.ClusterConfiguration;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.control.NodeStatistics;
import dev.leasehold.server.logging.LogConfigurator;
import dev.leasehold.store.StoreNode;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.migration.Upgrade;
import dev.leasehold.store.migration.UpgradeCheck;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.control.ControlClient;
import dev.leasehold.transport.control.NodeAgent;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import io.micrometer.core.instrument.Metrics;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the parts of a store process: replicas, probes and control client. */
public final class StoreProcess implements NodeAgent, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreProcess.class);

  private final NodeMetrics metrics = new NodeMetrics();
  private final StoreNodeConfig config;
  private final StoreNode store;
  private final HttpServer probes;
  private final ControlClient control;
  private final String url;
  private volatile boolean isDraining;

  /**
   * Starts the node, whose replicas recover in the background. After an exception the process must
   * exit.
   */
  public StoreProcess(
      NodeOptions node, StoreNodeConfig config, int httpPort, UpgradeCheck upgradeCheck)
      throws IOException {
    this.config = config;
    NettyNetwork network = node.createNetwork();
    InetSocketAddress httpAddress = network.resolveAddress(node.host + ":" + httpPort);
    PrivateFiles.createDirectories(config.dataDirectory());
    Metrics.addRegistry(metrics.getRegistry()); // For the timer of the logs' syncs.
    Upgrade.checkDataDirectory(config, network, upgradeCheck);
    store = StoreNode.start(config, network, metrics.getRegistry(), StoreProcess::haltProcess);

    Routes routes = new Routes();
    ProbeRoutes.register(routes, store::isReady, () -> true, () -> true, metrics.getRegistry());
    Supplier<SslContext> sslContext = node.createSslContext();
    probes = HttpServer.serveRoutes(httpAddress, sslContext, routes);
    String host = NettyNetwork.parseAddress(config.getAddress()).getHostString();
    url = NodeOptions.formatUrl(sslContext != null, host, probes.getAddress().getPort());

    control =
        new ControlClient(
            new ClusterRouter(
                new NettyEventLoop("control"),
                network,
                List.copyOf(config.storeAddresses().values())));
    control.start();
    control.watchConfiguration(this::saveFormatVersion);
    control.registerNode(this);
    store.warmUpWhenBusy(() -> new NodeMetrics().getRegistry());
    LOGGER
        .atInfo()
        .addKeyValue("address", config.getAddress())
        .addKeyValue("url", url)
        .log("Store node started");
  }

  public CompletableFuture<?> drain() {
    isDraining = true;
    return store.drain();
  }

  @Override
  public NodeInfo getInfo() {
    return new NodeInfo(
        config.name(),
        NodeRole.STORE,
        url,
        ProcessHandle.current().pid(),
        config.getAddress(),
        config.dataDirectory().toString(),
        config.zone(),
        store.getGroupIds(),
        FormatVersions.LATEST_VERSION);
  }

  @Override
  public boolean isSuperseded() {
    return store.isSuperseded();
  }

  @Override
  public NodeStatistics sampleStatistics() {
    return metrics.sampleStatistics(store.isReady(), isDraining, 0);
  }

  @Override
  public CompletableFuture<NodeResult> executeCommand(NodeCommand command) {
    return command instanceof NodeCommand.Drain
        ? drain().thenApply(_ -> new NodeResult.Done())
        : CompletableFuture.completedFuture(new NodeResult.Failure("a store node runs no scripts"));
  }

  @Override
  public void close() {
    control.close();
    probes.close();
    store.close();
    Metrics.removeRegistry(metrics.getRegistry());
  }

  private void saveFormatVersion(ClusterConfiguration configuration) {
    try {
      store.raiseFormatVersion(configuration.settings().getFormatVersion());
    } catch (IOException error) {
      LOGGER.error("Cannot save the format version in {}", config.dataDirectory(), error);
    }
  }

  /** Skips the shutdown hook, because a node with a failed disk or state machine cannot drain. */
  private static void haltProcess(Throwable error) {
    try {
      LOGGER.error("The store node stops after a fatal error", error);
      LogConfigurator.flushAndStop();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
