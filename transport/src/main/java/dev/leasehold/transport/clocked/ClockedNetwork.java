package dev.leasehold.transport.clocked;

import dev.leasehold.transport.Connection;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Network;

/**
 * Connections whose frames the store node's {@link FrameClock} paces. The listener's own loop reads
 * and writes the socket, so a message passes no other thread of its process. Thread-safe.
 */
public record ClockedNetwork(Network network) implements Network {
  /** The transport service whose connections a {@link ClockedAcceptor} handles. */
  public static final int SERVICE_ID = 4;

  @Override
  public void connect(String address, EventLoop loop, Connection.Listener listener) {
    network.connect(address, loop, new ClockedClient(loop, listener));
  }
}
