package dev.leasehold.benchmark.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.net.URI;

/** A pool whose sockets belong to a {@link SocketRelay}. Latencies include the round trip to it. */
final class RelayedSocketPool implements SocketPool {
  private final RelayChannel relay;

  RelayedSocketPool(Channel channel, Listener listener) {
    relay =
        new RelayChannel(
            channel,
            (kind, index, payload) -> {
              switch (kind) {
                case CONNECT -> listener.onConnected(index);
                case MESSAGE -> listener.onMessage(index, payload);
                case CLOSE -> listener.onClosed(index);
                case ECHO -> listener.onEcho();
              }
            });
  }

  @Override
  public void connect(int index, URI gatewayUrl, String token) {
    byte[] payload = (gatewayUrl + " " + token).getBytes(UTF_8);
    relay.sendFrame(RelayChannel.Kind.CONNECT, index, Unpooled.wrappedBuffer(payload));
  }

  @Override
  public void send(int index, ByteBuf message) {
    relay.sendFrame(RelayChannel.Kind.MESSAGE, index, message);
    message.release();
  }

  @Override
  public void requestEcho() {
    relay.sendFrame(RelayChannel.Kind.ECHO, 0);
  }

  @Override
  public void disconnect(int index) {
    relay.sendFrame(RelayChannel.Kind.CLOSE, index);
  }
}
