package dev.leasehold.benchmark.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Selects epoll, whose timers are finer than a millisecond, where it is available. */
public final class NettySupport {
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;

  private NettySupport() {}

  public static EventLoopGroup createGroup(int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory("load", true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  static Bootstrap createBootstrap(EventLoopGroup group) {
    return new Bootstrap()
        .group(group)
        .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
  }
}
