package dev.leasehold.server;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Network;
import dev.leasehold.transport.clocked.ClockedNetwork;
import dev.leasehold.transport.control.ControlClient;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** The ways in which a worker or gateway process reaches the store. */
final class StoreConnections {
  /**
   * A gateway thread serves its clients once per frame period, and at least this often. See
   * journal/decisions/execution/wake-up-pacing.md.
   */
  private static final Duration MAX_WAKE_UP_INTERVAL = Duration.ofMillis(2);

  final NettyNetwork network;
  final List<String> addresses;
  final Network dataNetwork;
  final Network leaseNetwork;
  final ControlClient control;

  /** Starts the control client. */
  StoreConnections(NodeOptions node) throws IOException {
    network = node.createNetwork();
    addresses = List.copyOf(node.stores.values());
    dataNetwork = new ClockedNetwork(network.selectService(ClockedNetwork.SERVICE_ID));
    leaseNetwork = network.selectService(NettyNetwork.LEASE_SERVICE_ID);
    ClusterRouter controlRouter = createRouter("control", network);
    controlRouter.selectGroups(Set.of(Frame.CONTROL_GROUP_ID));
    control = new ControlClient(controlRouter);
    control.watchConfiguration(
        configuration ->
            network
                .getFormatVersions()
                .raiseActiveVersion(configuration.settings().getFormatVersion()));
    control.start();
  }

  /** Returns a router that has not been started, on a new thread. */
  ClusterRouter createRouter(String threadName, Network routerNetwork) {
    return new ClusterRouter(
        new NettyEventLoop(threadName, MAX_WAKE_UP_INTERVAL), routerNetwork, addresses);
  }
}
