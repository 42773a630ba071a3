package dev.leasehold.benchmark.load;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Accepts the connections of {@link SocketRelay}s. Each must begin with the shared key. */
final class RelayAcceptor implements AutoCloseable {
  private static final Duration RELAY_TIMEOUT = Duration.ofMinutes(2);

  private final EventLoopGroup acceptorLoop = NettySupport.createGroup(1);
  private final BlockingQueue<Channel> acceptedChannels = new LinkedBlockingQueue<>();
  private final List<Channel> takenChannels = new ArrayList<>();
  private final byte[] key;
  private final Channel server;

  RelayAcceptor(InetSocketAddress address, byte[] key) {
    this.key = key;
    server =
        new ServerBootstrap()
            .group(acceptorLoop)
            .channel(NettySupport.getServerChannelClass())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new KeyDecoder());
                  }
                })
            .bind(address)
            .syncUninterruptibly()
            .channel();
  }

  int getPort() {
    return ((InetSocketAddress) server.localAddress()).getPort();
  }

  /** Waits for the next relay connection, and moves it to {@code loop}. */
  Channel takeChannel(EventLoop loop) throws IOException, InterruptedException {
    Channel channel = acceptedChannels.poll(RELAY_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    if (channel == null) {
      throw new IOException(
          "only %d relays with the right key connected to port %d within %d s"
              .formatted(
                  takenChannels.size() / SocketRelay.POOL_COUNT,
                  getPort(),
                  RELAY_TIMEOUT.toSeconds()));
    }
    channel.deregister().sync();
    loop.register(channel).sync();
    takenChannels.add(channel);
    return channel;
  }

  void requireOpenChannels() {
    for (Channel channel : takenChannels) {
      if (!channel.isOpen()) {
        throw new IllegalStateException(
            "the relay at " + channel.remoteAddress() + " has disconnected");
      }
    }
  }

  @Override
  public void close() {
    acceptorLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private final class KeyDecoder extends ByteToMessageDecoder {
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (input.readableBytes() < key.length) {
        return;
      }
      if (MessageDigest.isEqual(
          key, ByteBufUtil.getBytes(input.readSlice(input.readableBytes())))) {
        context.pipeline().remove(this);
        acceptedChannels.add(context.channel());
      } else {
        context.close();
      }
    }
  }
}
