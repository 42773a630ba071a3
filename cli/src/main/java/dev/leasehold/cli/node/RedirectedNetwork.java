package dev.leasehold.cli.node;

import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Network;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Opens connections to some addresses through others, such as a tunnel or a fault-injecting proxy.
 */
record RedirectedNetwork(Network network, Map<String, String> redirections) implements Network {
  @Override
  public void connect(String address, EventLoop loop, Connection.Listener listener) {
    network.connect(redirections.getOrDefault(address, address), loop, listener);
  }

  @Override
  public AutoCloseable listen(
      String address, EventLoop loop, Supplier<Connection.Listener> listenerFactory) {
    return network.listen(address, loop, listenerFactory);
  }
}
