package dev.leasehold.benchmark.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.admin.cluster.JvmOptions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A pool whose sockets belong to a {@link SocketRelay} process, for runs with more connections than
 * one process has file descriptors. Measured latencies include the extra loopback round trip.
 */
final class RelayedSocketPool implements SocketPool {
  private final RelayChannel relay;

  /** Starts the process, which ends when {@code loop} shuts down. */
  RelayedSocketPool(
      EventLoop loop,
      @Nullable Path authorityFile,
      Listener listener,
      Consumer<ProcessHandle> onStarted)
      throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseZGC",
                JvmOptions.formatFileOption("node.options"),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                SocketRelay.class.getName(),
                Objects.toString(authorityFile, ""))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    onStarted.accept(process.toHandle());
    String port =
        process
            .inputReader(UTF_8)
            .lines()
            .filter(line -> line.matches("\\d+"))
            .findFirst()
            .orElseThrow(
                () -> new IOException("The socket relay exited before it printed its port"));
    Channel channel =
        NettySupport.createBootstrap(loop)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(InetAddress.getLoopbackAddress(), Integer.parseInt(port))
            .syncUninterruptibly()
            .channel();
    channel.closeFuture().addListener(_ -> process.destroy());
    relay =
        new RelayChannel(
            channel,
            (kind, index, payload) -> {
              switch (kind) {
                case CONNECT -> listener.onConnected(index);
                case MESSAGE -> listener.onMessage(index, payload);
                case CLOSE -> listener.onClosed(index);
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
  public void disconnect(int index) {
    relay.sendFrame(RelayChannel.Kind.CLOSE, index);
  }
}
