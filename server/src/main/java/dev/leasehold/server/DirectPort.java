package dev.leasehold.server;

import dev.leasehold.gateway.GatewayServer;
import dev.leasehold.transport.Network;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import dev.leasehold.worker.WorkerNode;
import dev.leasehold.worker.executor.DirectEndpoint;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketException;
import java.util.concurrent.CompletableFuture;

/**
 * The port on which a worker's executors accept direct links, which are authenticated and encrypted
 * like all links between nodes. An executor's address is {@code host:port/slot}.
 */
final class DirectPort implements AutoCloseable {
  private final NettyEventLoop acceptLoop = new NettyEventLoop("direct-accept");
  private final NettyNetwork.Listening listening;
  private final String address;
  private final CompletableFuture<GatewayServer> gateway = new CompletableFuture<>();
  private final CompletableFuture<WorkerNode> worker = new CompletableFuture<>();

  DirectPort(NodeOptions node, WorkerOptions options, StoreConnections stores) throws IOException {
    listening =
        stores.network.listenForServices(
            node.host + ":" + options.directPort,
            acceptLoop,
            slot -> worker.isDone() ? worker.join().findDirectService(slot) : null);
    if (options.advertisedDirectAddress != null) {
      NettyNetwork.parseAddress(options.advertisedDirectAddress);
      address = options.advertisedDirectAddress;
    } else {
      boolean isWildcard = listening.getAddress().getAddress().isAnyLocalAddress();
      address =
          (isWildcard ? findLocalHost(stores) : node.host) + ":" + listening.getAddress().getPort();
    }
  }

  /** Returns the network with which a gateway connects to the addresses of executors. */
  static Network createNetwork(NettyNetwork network) {
    return (address, loop, listener) -> {
      int separatorIndex = address.lastIndexOf('/');
      network
          .selectService(Integer.parseInt(address.substring(separatorIndex + 1)))
          .connect(address.substring(0, separatorIndex), loop, listener);
    };
  }

  DirectEndpoint createEndpoint(int slot) {
    // An executor can get its first object just before the gateway exists.
    return new DirectEndpoint(address + "/" + slot, () -> gateway.join().getDirectClient(slot));
  }

  void start(WorkerNode startedWorker, GatewayServer startedGateway) {
    worker.complete(startedWorker);
    gateway.complete(startedGateway);
  }

  @Override
  public void close() {
    listening.close();
    acceptLoop.close();
  }

  /** Returns the address of the interface that leads to the store. It sends no packet. */
  private static String findLocalHost(StoreConnections stores) throws IOException {
    for (String storeAddress : stores.addresses) {
      try (DatagramSocket socket = new DatagramSocket()) {
        socket.connect(stores.network.resolveAddress(storeAddress));
        return socket.getLocalAddress().getHostAddress();
      } catch (IllegalArgumentException | SocketException _) {
        // The name of a store node may resolve only once that node runs.
      }
    }
    return InetAddress.getLocalHost().getHostAddress();
  }
}
