package dev.leasehold.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.UnixChannel;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CloseOrderTest {
  @Test
  void duplicateIsAboveTheUsedDescriptorsAndEndsWithItsChannel() throws Exception {
    try (var loop = new NettyEventLoop("test");
        var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Channel channel =
          new Bootstrap()
              .group(loop.getNettyLoop())
              .channel(NettyEventLoop.getSocketChannelClass())
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.getLocalSocketAddress())
              .sync()
              .channel();
      try (Socket peer = server.accept()) {
        int duplicate =
            loop.getNettyLoop().submit(() -> CloseOrder.closeFirstAtExit(channel)).get();
        assertThat(duplicate).isGreaterThan(((UnixChannel) channel).fd().intValue() + 100);

        channel.close().sync();

        peer.setSoTimeout(10_000);
        assertThat(peer.getInputStream().read()).isEqualTo(-1);
      }
    }
  }
}
