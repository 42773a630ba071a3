package dev.leasehold.transport.netty;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import jdk.net.ExtendedSocketOptions;

/** Detects a peer's lost host. The kernel of a paused process still answers the probes. */
public final class TcpKeepAlive {
  private static final int INTERVAL_SECONDS = 5;
  private static final int PROBE_COUNT = 5;

  private TcpKeepAlive() {}

  /**
   * Closes an idle connection after 30 s of silence. Each transport ignores the other's options.
   */
  public static void enableProbes(ChannelConfig config) {
    config.setOption(EpollChannelOption.TCP_KEEPIDLE, INTERVAL_SECONDS);
    config.setOption(EpollChannelOption.TCP_KEEPINTVL, INTERVAL_SECONDS);
    config.setOption(EpollChannelOption.TCP_KEEPCNT, PROBE_COUNT);
    config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), INTERVAL_SECONDS);
    config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), INTERVAL_SECONDS);
    config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), PROBE_COUNT);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
  }
}
