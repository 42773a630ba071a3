package dev.leasehold.benchmark.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.transport.netty.NettyEventLoop;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A child process that holds sockets for a {@link RelayedSocketPool}. It prints its loopback port,
 * accepts one connection, and exits when its standard input closes.
 */
public final class SocketRelay implements SocketPool.Listener {
  /** The relay shares its machine with the cluster, so it trades a little latency for CPU. */
  private static final Duration WAKE_UP_INTERVAL = Duration.ofMillis(1);

  private final SocketPool pool;
  private final RelayChannel parent;

  private SocketRelay(Channel channel, @Nullable Path authorityFile) throws IOException {
    pool = new DirectSocketPool(channel.eventLoop(), authorityFile, this);
    parent = new RelayChannel(channel, this::handleRequest);
  }

  public static void main(String[] arguments) throws IOException {
    Path authorityFile = arguments[0].isEmpty() ? null : Path.of(arguments[0]);
    Channel server =
        new ServerBootstrap()
            .group(new NettyEventLoop("relay", WAKE_UP_INTERVAL).getNettyLoop())
            .channel(NettySupport.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) throws IOException {
                    channel.parent().close();
                    var _ = new SocketRelay(channel, authorityFile);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    System.out.println(((InetSocketAddress) server.localAddress()).getPort());
    System.out.close();
    System.in.transferTo(OutputStream.nullOutputStream());
  }

  private void handleRequest(RelayChannel.Kind kind, int index, ByteBuf payload) {
    switch (kind) {
      case CONNECT -> {
        String[] urlAndToken = payload.toString(UTF_8).split(" ", 2);
        pool.connect(index, URI.create(urlAndToken[0]), urlAndToken[1]);
      }
      case MESSAGE -> pool.send(index, payload.retain());
      case CLOSE -> pool.disconnect(index);
    }
  }

  @Override
  public void onConnected(int index) {
    parent.sendFrame(RelayChannel.Kind.CONNECT, index);
  }

  @Override
  public void onMessage(int index, ByteBuf message) {
    parent.sendFrame(RelayChannel.Kind.MESSAGE, index, message);
  }

  @Override
  public void onClosed(int index) {
    parent.sendFrame(RelayChannel.Kind.CLOSE, index);
  }
}
