package dev.leasehold.benchmark.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.admin.cluster.JvmOptions;
import dev.leasehold.transport.machine.Polling;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Holds the sockets of a {@link RelayedSocketPool} in another process or on another machine, and
 * does their TLS. The clients' models stay in the benchmark's process, which checks all answers
 * against each other and measures all latencies with one clock.
 */
public final class SocketRelay implements SocketPool.Listener {
  /** A relay process has this many threads, each with its own connection to the benchmark. */
  static final int POOL_COUNT = 2;

  static final int KEY_BYTES = 32;

  private static final Duration CONNECT_TIMEOUT = Duration.ofMinutes(10);

  private final SocketPool pool;
  private final RelayChannel benchmark;
  private volatile boolean hasReceivedRequest;

  private SocketRelay(Channel channel, @Nullable Path authorityFile) throws IOException {
    pool = new DirectSocketPool(channel.eventLoop(), authorityFile, this);
    benchmark = new RelayChannel(channel, this::handleRequest);
  }

  /** The entry point of {@link #startProcess}. */
  public static void main(String[] arguments) throws IOException {
    serveBenchmark(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])),
        System.in.readNBytes(KEY_BYTES),
        arguments[1].isEmpty() ? null : Path.of(arguments[1]));
  }

  /** Waits for the benchmark at {@code address} to start, and returns when it has ended. */
  public static void serveBenchmark(
      InetSocketAddress address, byte[] key, @Nullable Path authorityFile) throws IOException {
    EventLoopGroup loops = NettySupport.createGroup(POOL_COUNT);
    try {
      Map<Channel, SocketRelay> relays = new HashMap<>();
      for (int count = 0; count < POOL_COUNT; count++) {
        Channel channel = connectToBenchmark(loops.next(), address);
        relays.put(channel, new SocketRelay(channel, authorityFile));
        channel.writeAndFlush(Unpooled.wrappedBuffer(key));
      }
      relays.keySet().forEach(channel -> channel.closeFuture().syncUninterruptibly());
      if (relays.values().stream().noneMatch(relay -> relay.hasReceivedRequest)) {
        throw new IOException(
            "the benchmark at " + address + " has another key file, or ended before its load");
      }
    } finally {
      loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

  public static byte[] deriveKey(Path keyFile) throws IOException {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update("leasehold bench relay".getBytes(UTF_8));
      return digest.digest(Files.readAllBytes(keyFile));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  /** Starts a relay that connects to {@code port} on this machine. */
  static Process startProcess(int port, byte[] key, @Nullable Path authorityFile)
      throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseZGC",
                "-XX:SoftMaxHeapSize=384m",
                "-XX:-ZUncommit",
                JvmOptions.formatFileOption("node.options"),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                SocketRelay.class.getName(),
                Integer.toString(port),
                Objects.toString(authorityFile, ""))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (OutputStream input = process.getOutputStream()) {
      input.write(key);
    }
    return process;
  }

  private static Channel connectToBenchmark(EventLoop loop, InetSocketAddress address) {
    Bootstrap bootstrap = NettySupport.createBootstrap(loop);
    var connection = new AtomicReference<Channel>();
    Polling.requireWithin(
        CONNECT_TIMEOUT,
        "the benchmark at " + address,
        () -> {
          ChannelFuture attempt =
              bootstrap.handler(new ChannelInboundHandlerAdapter()).connect(address);
          connection.set(attempt.channel());
          return attempt.awaitUninterruptibly().isSuccess();
        });
    return requireNonNull(connection.get());
  }

  private void handleRequest(RelayChannel.Kind kind, int index, ByteBuf payload) {
    switch (kind) {
      case CONNECT -> {
        hasReceivedRequest = true;
        String[] urlAndToken = payload.toString(UTF_8).split(" ", 2);
        pool.connect(index, URI.create(urlAndToken[0]), urlAndToken[1]);
      }
      case MESSAGE -> pool.send(index, payload.retain());
      case CLOSE -> pool.disconnect(index);
      case ECHO -> pool.requestEcho();
    }
  }

  @Override
  public void onConnected(int index) {
    benchmark.sendFrame(RelayChannel.Kind.CONNECT, index);
  }

  @Override
  public void onMessage(int index, ByteBuf message) {
    benchmark.sendFrame(RelayChannel.Kind.MESSAGE, index, message);
  }

  @Override
  public void onClosed(int index) {
    benchmark.sendFrame(RelayChannel.Kind.CLOSE, index);
  }

  @Override
  public void onEcho() {
    benchmark.sendFrame(RelayChannel.Kind.ECHO, 0);
  }
}
