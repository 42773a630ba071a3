package dev.leasehold.transport;

/**
 * Runs the sockets of its connections on a loop of their own, so that the listener's loop spends no
 * time on compression, TLS and system calls. Nothing bounds the frames that wait for that loop, so
 * the peer must send little.
 */
public record OffloadedNetwork(Network network, EventLoop socketLoop) implements Network {
  @Override
  public void connect(String address, EventLoop loop, Connection.Listener listener) {
    network.connect(
        address,
        socketLoop,
        new Connection.Listener() {
          @Override
          public void onOpened(Connection connection) {
            loop.execute(() -> listener.onOpened(connection));
          }

          @Override
          public void onFrame(byte[] frame) {
            loop.execute(() -> listener.onFrame(frame));
          }

          @Override
          public void onClosed() {
            loop.execute(listener::onClosed);
          }
        });
  }
}
