package dev.leasehold.transport.netty;

import io.netty.channel.ChannelConfig;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.unix.UnixChannelOption;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;

/**
 * Keeps a port bound, without listening, while its server is down. Connections are then refused,
 * and no other program can listen there and receive the clients' tokens. Only a process of the same
 * user that sets {@code SO_REUSEPORT} can share the port.
 */
public final class PortReservation {
  /** The system property with which a server's process may listen on a reserved port. */
  public static final String PROPERTY = "leasehold.sharesReservedPort";

  private PortReservation() {}

  /** Reserves {@code address}, which must be free, until the result is closed. */
  public static Closeable reserveAddress(InetSocketAddress address) throws IOException {
    SocketChannel socket = SocketChannel.open();
    try {
      // SO_REUSEADDR permits binding beside closed connections. If it stayed set, anyone could.
      return socket
          .setOption(StandardSocketOptions.SO_REUSEPORT, true)
          .setOption(StandardSocketOptions.SO_REUSEADDR, true)
          .bind(address)
          .setOption(StandardSocketOptions.SO_REUSEADDR, false);
    } catch (IOException error) {
      socket.close();
      throw error;
    }
  }

  /**
   * Configures a listener if {@link #PROPERTY} is set. Each transport ignores the other's option.
   */
  public static void permitSharing(ChannelConfig listener) {
    if (Boolean.getBoolean(PROPERTY)) {
      listener.setOption(UnixChannelOption.SO_REUSEPORT, true);
      listener.setOption(NioChannelOption.of(StandardSocketOptions.SO_REUSEPORT), true);
    }
  }
}
