package dev.leasehold.server;

import dev.leasehold.protocol.control.CostReport;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.control.NodeStatistics;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.control.NodeAgent;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.worker.WorkerNode;
import dev.leasehold.worker.lease.GatewayLinks;
import dev.leasehold.worker.lease.LeaseRenewer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A process that serves the API and runs no objects. */
public final class GatewayProcess implements NodeAgent, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayProcess.class);

  private final NodeMetrics metrics = new NodeMetrics();
  private final StoreConnections stores;
  private final LeaseRenewer renewer;
  private final ApiServer api;
  private final CallTracer tracer;
  private volatile boolean isDraining;

  /**
   * Starts the gateway, which connects in the background. After an exception the process must exit.
   */
  public GatewayProcess(NodeOptions node, GatewayOptions options) throws IOException {
    // A deployment compiles and checks the scripts in the gateway that receives it.
    WorkerNode.initializeScriptEngine();
    stores = new StoreConnections(node);
    var leaseLoop = new NettyEventLoop("lease");
    renewer =
        new LeaseRenewer(
            node.name,
            NodeRole.GATEWAY,
            node.zone,
            new ClusterRouter(leaseLoop, stores.leaseNetwork, stores.addresses),
            new ClusterRouter(leaseLoop, stores.dataNetwork, stores.addresses));
    var links = new GatewayLinks(renewer);
    renewer.start();
    api =
        new ApiServer(
            NodeRole.GATEWAY,
            node,
            options,
            stores,
            links,
            renewer::getTimeMillis,
            metrics.getRegistry());
    tracer =
        new CallTracer(
            api.gateway.listStatistics(), _ -> CompletableFuture.completedFuture(List.of()));
    api.start(this::isReady, api.gateway::reachesEveryShard);
    stores.control.registerNode(this);
    LOGGER.atInfo().addKeyValue("url", api.info.url()).log("Gateway started");
  }

  /** Fails the readiness probe, so that a load balancer sends no new clients. */
  public CompletableFuture<NodeResult> drain() {
    isDraining = true;
    return CompletableFuture.completedFuture(new NodeResult.Done());
  }

  @Override
  public void onNameLost(String message) {
    LOGGER.error("Draining until this gateway is restarted: {}", message);
    isDraining = true;
  }

  @Override
  public NodeInfo getInfo() {
    return api.info;
  }

  @Override
  public NodeStatistics sampleStatistics() {
    return metrics.sampleStatistics(!isDraining && api.gateway.isServing(), isDraining, 0);
  }

  @Override
  public CompletableFuture<NodeResult> executeCommand(NodeCommand command) {
    return switch (command) {
      // The gateway needs the release's access rules as soon as it is activated.
      case NodeCommand.PreloadRelease(int number) ->
          stores.control.fetchRelease(number).thenApply(_ -> new NodeResult.Done());
      case NodeCommand.Drain _ -> drain();
      case NodeCommand.ReadReleaseStatistics(int release) ->
          CompletableFuture.completedFuture(
              new NodeResult.ReleaseStatistics(List.of(), tracer.listLatencies(release)));
      case NodeCommand.ReadCosts _ ->
          CompletableFuture.completedFuture(
              new NodeResult.Costs(new CostReport(List.of(), List.of()), tracer.listLatencies()));
      case NodeCommand.RequestTrace(String callId) -> tracer.requestTrace(callId);
      case NodeCommand.ReadTrace(String callId) -> tracer.readTrace(callId);
      case NodeCommand.ListTraces(int limit) -> tracer.listTraces(limit);
      case NodeCommand.ListErrorGroups _ ->
          CompletableFuture.completedFuture(new NodeResult.ErrorGroups(List.of()));
      case NodeCommand.ReadLogs _ ->
          CompletableFuture.completedFuture(new NodeResult.Logs(List.of()));
    };
  }

  /** Finishes the clients' open calls, and then closes their connections. */
  @Override
  public void close() {
    api.close();
    renewer.close();
    stores.control.close();
  }

  private boolean isReady() {
    return api.isConfigured() && !isDraining && api.gateway.isReady(/* areExecutorsReady= */ true);
  }
}
