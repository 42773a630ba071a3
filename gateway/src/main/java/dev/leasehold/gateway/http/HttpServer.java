package dev.leasehold.gateway.http;

import dev.leasehold.gateway.ApiException;
import dev.leasehold.gateway.connection.ClientConnection;
import dev.leasehold.gateway.connection.ClientConnections;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.PortReservation;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts HTTP connections and assigns them to event loops in turn. */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);
  private static final int MAX_REQUEST_LINE_BYTES = 8 << 10;
  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  /**
   * {@link HttpConnection} bounds pipelining by pausing reads. Netty's limit would close the
   * connection.
   */
  private static final int MAX_PIPELINE_DEPTH = Integer.MAX_VALUE;

  /** An event loop, and the objects that serve its connections. */
  public record Reactor(EventLoop loop, ClientConnections connections, Endpoint endpoint) {}

  private final List<Reactor> reactors;
  private final NettyEventLoop acceptLoop = new NettyEventLoop("http-accept");
  private final NewConnections newConnections;
  private final Channel listener;
  private volatile Runnable closeOwnLoop = () -> {};

  /**
   * Starts listening. The loops stay the caller's.
   *
   * @param sslContext null for plain HTTP
   * @throws IOException if {@code address} cannot be bound
   */
  public HttpServer(
      InetSocketAddress address, @Nullable Supplier<SslContext> sslContext, List<Reactor> reactors)
      throws IOException {
    this.reactors = List.copyOf(reactors);

    listener = new ReflectiveChannelFactory<>(NettyEventLoop.getServerChannelClass()).newChannel();
    listener.config().setOption(ChannelOption.SO_REUSEADDR, true);
    PortReservation.permitSharing(listener.config());
    newConnections = new NewConnections(listener, acceptLoop, sslContext);
    listener.pipeline().addLast(new Acceptor());
    acceptLoop.getNettyLoop().register(listener).syncUninterruptibly();
    Throwable failure = listener.bind(address).awaitUninterruptibly().cause();
    if (failure != null) {
      stopListening();
      throw new IOException(
          "Cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), failure.getMessage()),
          failure);
    }
  }

  /** Serves the public routes of a node without a gateway, on a thread of its own. */
  public static HttpServer serveRoutes(
      InetSocketAddress address, @Nullable Supplier<SslContext> sslContext, Routes routes)
      throws IOException {
    NettyEventLoop loop = new NettyEventLoop("http");
    RouteEndpoint routeEndpoint = new RouteEndpoint(routes);
    Endpoint endpoint =
        exchange ->
            routeEndpoint.acceptRequest(
                exchange,
                () -> {
                  throw new ApiException(ErrorCode.FORBIDDEN, "this node serves no admin routes");
                });
    Reactor reactor =
        new Reactor(loop.getNettyLoop(), new ClientConnections(loop, 256, 16 << 20), endpoint);
    try {
      HttpServer server = new HttpServer(address, sslContext, List.of(reactor));
      server.closeOwnLoop = loop::close;
      return server;
    } catch (IOException error) {
      loop.close();
      throw error;
    }
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Stops listening and closes every connection. It blocks, so it must not run on a loop. */
  @Override
  public void close() {
    stopListening();
    for (Reactor reactor : reactors) {
      reactor.loop().submit(reactor.connections()::closeAll).awaitUninterruptibly();
    }
    closeOwnLoop.run();
  }

  private void stopListening() {
    if (listener.isOpen()) {
      listener.close().awaitUninterruptibly();
    }
    acceptLoop.close();
  }

  private final class Acceptor extends ChannelInboundHandlerAdapter {
    private int nextReactorIndex;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel channel = (Channel) message;
      Reactor reactor = reactors.get(nextReactorIndex);
      nextReactorIndex = (nextReactorIndex + 1) % reactors.size();
      newConnections.addConnection(channel, reactor);
    }

    /** Pauses, because an error such as running out of file descriptors would repeat at once. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      LOGGER.warn("Cannot accept a connection: {}", error.toString());
      context.channel().config().setAutoRead(false);
      context
          .executor()
          .schedule(() -> context.channel().config().setAutoRead(true), 1, TimeUnit.SECONDS);
    }
  }

  /**
   * Installs the handlers of a client connection around the TLS handler, if the channel has one.
   */
  public static void configurePipeline(
      Channel channel, ClientConnections connections, Endpoint endpoint) {
    ClientConnection connection = new ClientConnection(connections, channel);
    channel.pipeline().addFirst(connection);
    HttpDecoderConfig limits =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES);
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(limits, MAX_PIPELINE_DEPTH),
            new HttpConnection(connection, endpoint));
  }
}
