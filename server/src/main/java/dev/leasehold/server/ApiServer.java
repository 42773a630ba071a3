package dev.leasehold.server;

import dev.leasehold.gateway.GatewayConfig;
import dev.leasehold.gateway.GatewayServer;
import dev.leasehold.gateway.admin.AdminRoutes;
import dev.leasehold.gateway.admin.ClusterAccess;
import dev.leasehold.gateway.admin.Deployer;
import dev.leasehold.gateway.http.ProbeRoutes;
import dev.leasehold.gateway.http.Routes;
import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.server.data.DataRoutes;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.worker.lease.GatewayLinks;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The gateway of a worker or gateway process, with all its routes. */
final class ApiServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiServer.class);

  final NodeInfo info;
  final GatewayServer gateway;
  final Deployer deployer;
  private final StoreConnections stores;
  private final ClusterAccess cluster;
  private final GatewayOptions options;
  private final PrometheusMeterRegistry meters;
  private final Routes routes = new Routes();

  /** Whether the admin token file, if there is one, has been written. */
  private volatile boolean isConfigured;

  /** Binds the port. The routes exist from {@link #start} on. */
  ApiServer(
      NodeRole role,
      NodeOptions node,
      GatewayOptions options,
      StoreConnections stores,
      GatewayLinks links,
      LongSupplier clockMillis,
      PrometheusMeterRegistry meters)
      throws IOException {
    this.stores = stores;
    this.options = options;
    this.meters = meters;
    InetSocketAddress address = stores.network.resolveAddress(node.host + ":" + options.port);
    if (options.gameDirectory != null && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "--game-dir issues tokens to anyone, so --host ("
              + node.host
              + ") must be a loopback address");
    }
    Supplier<SslContext> sslContext = options.createSslContext(node);
    List<ClusterRouter> routers =
        IntStream.rangeClosed(1, options.selectThreadCount(role))
            .mapToObj(number -> stores.createRouter("gateway-" + number, stores.dataNetwork))
            .toList();
    routers.forEach(links::addRouter);
    routes.setComplete(false);
    gateway =
        new GatewayServer(
            new GatewayConfig(address, sslContext, options.playerRequestsPerSecond),
            routers,
            links,
            DirectPort.createNetwork(stores.network),
            clockMillis,
            routes,
            meters);
    String url =
        Objects.requireNonNullElse(
            options.advertisedUrl,
            NodeOptions.formatUrl(sslContext != null, node.host, gateway.getAddress().getPort()));
    info =
        new NodeInfo(
            node.name,
            role,
            url,
            ProcessHandle.current().pid(),
            null,
            null,
            node.zone,
            List.of(),
            FormatVersions.LATEST_VERSION);
    cluster = new ClusterAccess(stores.control, clockMillis);
    deployer =
        new Deployer(
            cluster,
            new ScriptReleaseCompiler(cluster::getTimeMillis),
            new ScriptObjectCopies(),
            gateway::callObject);
  }

  /** Registers the routes, and follows the configuration. See {@link ProbeRoutes#register}. */
  void start(BooleanSupplier isReady, BooleanSupplier reachesEveryShard) {
    StoreRoutes.register(routes, stores.network, stores.control.getRouter());
    ProbeRoutes.register(routes, isReady, reachesEveryShard, stores.control::reachesLeader, meters);
    AdminRoutes.register(routes, cluster, deployer, gateway::callObject);
    DataRoutes.register(routes, cluster, gateway::callObject, new ScriptObjectCopies());
    if (options.gameDirectory != null) {
      GameRoutes.register(routes, options.gameDirectory, cluster);
    }
    routes.setComplete(true);
    gateway.followConfiguration(stores.control);
    maintainAdminToken(options.adminTokenFile);
  }

  boolean isConfigured() {
    return isConfigured;
  }

  @Override
  public void close() {
    gateway.close();
  }

  private void maintainAdminToken(@Nullable Path file) {
    stores.control.watchConfiguration(
        configuration -> {
          try {
            if (file != null) {
              AdminTokenFile.refreshToken(file, configuration.tokenKeys());
            }
            isConfigured = true;
          } catch (IOException e) {
            LOGGER.error("Cannot write the admin token file {}: {}", file, e.toString());
          }
        });
  }
}
