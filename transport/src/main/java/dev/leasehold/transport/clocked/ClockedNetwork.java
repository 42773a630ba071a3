package dev.leasehold.transport.clocked;

import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Network;
import java.util.HashMap;
import java.util.Map;

/**
 * Carries all connections of a worker process to one address as streams of a single connection,
 * whose frames the store node's {@link FrameClock} paces. Thread-safe.
 */
public final class ClockedNetwork implements Network {
  /** The transport service whose connections a {@link ClockedAcceptor} handles. */
  public static final int SERVICE_ID = 4;

  private final Network network;
  private final EventLoop socketLoop;
  private final Map<String, SharedConnection> connections = new HashMap<>();

  /** {@code socketLoop} reads and writes the sockets, so nothing on it may take long. */
  public ClockedNetwork(Network network, EventLoop socketLoop) {
    this.network = network;
    this.socketLoop = socketLoop;
  }

  @Override
  public void connect(String address, EventLoop loop, Connection.Listener listener) {
    socketLoop.execute(
        () -> {
          SharedConnection connection = connections.get(address);
          if (connection == null) {
            connection =
                new SharedConnection(socketLoop, closed -> connections.remove(address, closed));
            connections.put(address, connection);
            network.connect(address, socketLoop, connection);
          }
          connection.addStream(loop, listener);
        });
  }
}
