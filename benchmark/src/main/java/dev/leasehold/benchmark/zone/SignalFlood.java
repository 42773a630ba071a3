package dev.leasehold.benchmark.zone;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.load.DirectSocketPool;
import dev.leasehold.benchmark.load.NettySupport;
import dev.leasehold.benchmark.load.SocketPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A service that sends signals to one zone as fast as its gateway reads them. */
final class SignalFlood implements SocketPool.Listener, AutoCloseable {
  private static final int BATCH_SIZE = 500;
  private static final int WINDOW_BATCH_COUNT = 4;

  private final EventLoopGroup threads = NettySupport.createGroup(1);
  private final SocketPool sockets;
  private final String request;

  SignalFlood(TargetCluster cluster, String zoneId) throws IOException {
    request =
        "{\"op\":\"signal\",\"object\":\""
            + zoneId
            + "\",\"signal\":\"flood\",\"args\":{\"x\":123.45,\"z\":678.9}}";
    sockets = new DirectSocketPool(threads.next(), cluster.getAuthorityFile(), this);
    threads.execute(
        () -> sockets.connect(0, cluster.getGatewayUrls().getFirst(), cluster.getApi().getToken()));
  }

  @Override
  public void onConnected(int socketId) {
    IntStream.range(0, WINDOW_BATCH_COUNT).forEach(_ -> sendBatch());
  }

  @Override
  public void onMessage(int socketId, ByteBuf message) {
    if (message.toString(UTF_8).startsWith("{\"id\"")) {
      sendBatch();
    }
  }

  @Override
  public void onClosed(int socketId) {}

  @Override
  public void onEcho() {}

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** The response to the ping at its end shows that the gateway has read the batch. */
  private void sendBatch() {
    for (int count = 0; count <= BATCH_SIZE; count++) {
      sockets.send(
          0,
          ByteBufUtil.writeAscii(
              ByteBufAllocator.DEFAULT,
              count < BATCH_SIZE ? request : "{\"id\":1,\"op\":\"ping\"}"));
    }
  }
}
