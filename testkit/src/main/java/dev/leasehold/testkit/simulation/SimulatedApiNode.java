package dev.leasehold.testkit.simulation;

import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.Forwarder;
import dev.leasehold.gateway.forwarding.TypeCalls;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.worker.lease.GatewayLinks;
import dev.leasehold.worker.lease.LeaseRenewer;
import java.util.function.Consumer;
import java.util.function.Function;

/** One incarnation of a gateway, or the gateway of a worker: its lease renewer and forwarder. */
class SimulatedApiNode {
  final SimulatedProcess process;
  final LeaseRenewer renewer;
  final GatewayLinks links;
  final Forwarder forwarder;
  private final TypeCalls typeCalls;
  private final ClusterRouter forwarderRouter;

  SimulatedApiNode(
      NodeRole role,
      SimulatedProcess process,
      ClusterRouter leaseRouter,
      Function<EventLoop, ClusterRouter> routerFactory,
      SimulatedNetwork network) {
    this.process = process;
    renewer =
        new LeaseRenewer(
            process.name, role, /* zone= */ null, leaseRouter, routerFactory.apply(process));
    links = new GatewayLinks(renewer);
    forwarder = new Forwarder(process, links, network, process.name + "@" + process.getNanoTime());
    forwarderRouter = routerFactory.apply(process);
    links.addRouter(forwarderRouter);
    typeCalls = new TypeCalls(forwarder, forwarderRouter);
  }

  final void startGateway() {
    renewer.start();
    forwarderRouter.start(forwarder::joinCluster);
  }

  void submitCall(Call call, Consumer<ObjectReply> replyConsumer) {
    if (TypeCalls.isTypeCall(call)) {
      typeCalls.submitCall(call, replyConsumer);
    } else {
      forwarder.submitCall(call, replyConsumer);
    }
  }
}
