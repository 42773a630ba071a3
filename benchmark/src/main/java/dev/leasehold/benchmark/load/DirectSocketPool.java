package dev.leasehold.benchmark.load;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A pool of real sockets. */
public final class DirectSocketPool implements SocketPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectSocketPool.class);
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  /** Lets a full {@link HandshakeQueue} progress at 25 ms per handshake, as on cold JVMs. */
  private static final int HANDSHAKE_TIMEOUT_MILLIS = 7000;

  private final EventLoop loop;
  private final Listener listener;
  private final SslContext sslContext;
  private final Map<Integer, Channel> channels = new HashMap<>();

  public DirectSocketPool(EventLoop loop, @Nullable Path authorityFile, Listener listener)
      throws IOException {
    SslContextBuilder tls = SslContextBuilder.forClient();
    sslContext = (authorityFile == null ? tls : tls.trustManager(authorityFile.toFile())).build();
    this.loop = loop;
    this.listener = listener;
  }

  @Override
  public void connect(int socketId, URI gatewayUrl, String token) {
    var config =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://" + gatewayUrl.getAuthority() + "/v1/ws")
            .customHeaders(new DefaultHttpHeaders().add("Authorization", "Bearer " + token))
            .generateOriginHeader(false)
            .handshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS)
            .forceCloseTimeoutMillis(0)
            .maxFramePayloadLength(MAX_MESSAGE_BYTES)
            .withUTF8Validator(false)
            .build();
    ChannelFuture connection =
        NettySupport.createBootstrap(loop)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (gatewayUrl.getScheme().equals("https")) {
                      channel
                          .pipeline()
                          .addLast(
                              sslContext.newHandler(
                                  channel.alloc(), gatewayUrl.getHost(), gatewayUrl.getPort()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            // The requests of one task share a TLS record and a system call.
                            new FlushConsolidationHandler(Integer.MAX_VALUE, true),
                            new HttpClientCodec(),
                            new HttpObjectAggregator(MAX_MESSAGE_BYTES),
                            new WebSocketClientProtocolHandler(config),
                            new FrameHandler(socketId));
                  }
                })
            .connect(gatewayUrl.getHost(), gatewayUrl.getPort());
    Channel channel = connection.channel();
    channels.put(socketId, channel);
    connection.addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    // Deferred, because a close can complete within a call of the listener.
    channel
        .closeFuture()
        .addListener(
            _ ->
                loop.execute(
                    () -> {
                      channels.remove(socketId);
                      listener.onClosed(socketId);
                    }));
  }

  @Override
  public void send(int socketId, ByteBuf message) {
    Channel channel = channels.get(socketId);
    if (channel == null) {
      message.release();
    } else {
      channel.writeAndFlush(new TextWebSocketFrame(message), channel.voidPromise());
    }
  }

  @Override
  public void disconnect(int socketId) {
    Channel channel = channels.get(socketId);
    if (channel != null) {
      channel.close();
    }
  }

  /** While {@code isReading} is false, the socket's input stays in the kernel. */
  public void setReading(int socketId, boolean isReading) {
    Channel channel = channels.get(socketId);
    if (channel != null) {
      channel.config().setAutoRead(isReading);
    }
  }

  @Override
  public void requestEcho() {
    loop.execute(listener::onEcho);
  }

  private final class FrameHandler extends SimpleChannelInboundHandler<WebSocketFrame> {
    private final int socketId;

    FrameHandler(int socketId) {
      this.socketId = socketId;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
        listener.onConnected(socketId);
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
      listener.onMessage(socketId, frame.content());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.debug("Connection {} failed", socketId, cause);
      context.close();
    }
  }
}
