package dev.leasehold.transport.netty;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.shard.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.ByteBuffer;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the 8 bytes that precede TLS and framing on an accepted connection, then moves the channel
 * to the loop of the requested service. The preamble is a magic number, the transport version (16
 * bits), flags for TLS and compression, and the service ID.
 */
final class PreambleHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreambleHandler.class);
  private static final int MAGIC = 0x4C534844; // "LSHD"
  private static final short VERSION = Frame.PROTOCOL_VERSION;
  private static final int TLS_FLAG = 1;
  private static final int COMPRESSION_FLAG = 2;
  private static final int PREAMBLE_BYTES = 8;
  private static final int TIMEOUT_SECONDS = 10;

  private final NodeCredentials credentials;
  private final FormatVersions versions;
  private final IntFunction<NettyNetwork.@Nullable Service> services;
  private final ByteBuffer preamble = ByteBuffer.allocate(PREAMBLE_BYTES);
  private @Nullable Future<?> timeout;

  PreambleHandler(
      NodeCredentials credentials,
      FormatVersions versions,
      IntFunction<NettyNetwork.@Nullable Service> services) {
    this.credentials = credentials;
    this.versions = versions;
    this.services = services;
  }

  static ByteBuf encodePreamble(boolean hasTls, int serviceId) {
    return encodePreamble(hasTls, /* isCompressed= */ false, serviceId);
  }

  static ByteBuf encodePreamble(boolean hasTls, boolean isCompressed, int serviceId) {
    return Unpooled.buffer(PREAMBLE_BYTES)
        .writeInt(MAGIC)
        .writeShort(VERSION)
        .writeByte((hasTls ? TLS_FLAG : 0) | (isCompressed ? COMPRESSION_FLAG : 0))
        .writeByte(serviceId);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    timeout = context.executor().schedule(() -> context.close(), TIMEOUT_SECONDS, TimeUnit.SECONDS);
    context.read();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    while (input.isReadable() && preamble.hasRemaining()) {
      preamble.put(input.readByte());
    }
    byte[] remainder = new byte[input.readableBytes()];
    input.readBytes(remainder).release();
    if (preamble.hasRemaining()) {
      context.read();
      return;
    }
    requireNonNull(timeout).cancel(false);
    Channel channel = context.channel();
    NettyNetwork.Service service = findService(channel);
    if (service == null) {
      channel.close();
      return;
    }
    channel.pipeline().remove(this);
    channel
        .deregister()
        .addListener(
            _ ->
                service
                    .loop()
                    .getNettyLoop()
                    .register(channel)
                    .addListener(
                        registration -> {
                          if (registration.isSuccess()) {
                            var connection =
                                new FramedConnection(
                                    channel,
                                    service.loop(),
                                    service.listenerFactory().get(),
                                    credentials,
                                    versions,
                                    false);
                            connection.setInputBudget(service.inputBudget());
                            connection.start((preamble.get(6) & COMPRESSION_FLAG) != 0);
                            channel
                                .pipeline()
                                .fireChannelRead(Unpooled.wrappedBuffer(remainder))
                                .fireChannelReadComplete();
                            channel.config().setAutoRead(true);
                          }
                        }));
  }

  private NettyNetwork.@Nullable Service findService(Channel channel) {
    boolean hasTls = (preamble.get(6) & TLS_FLAG) != 0;
    if (preamble.getInt(0) != MAGIC) {
      LOGGER.warn("Refused {}: it is not a Leasehold node", channel.remoteAddress());
    } else if (preamble.getShort(4) != VERSION) {
      LOGGER.warn(
          "Refused {}: it has protocol version {}; expected {}. Stop all nodes and start them with one version of Leasehold",
          channel.remoteAddress(),
          preamble.getShort(4),
          VERSION);
    } else if ((preamble.get(6) & ~(TLS_FLAG | COMPRESSION_FLAG)) != 0) {
      LOGGER.warn(
          "Refused {}: its preamble has unknown flags ({})",
          channel.remoteAddress(),
          preamble.get(6));
    } else if (hasTls != credentials.hasTls()) {
      LOGGER.warn(
          "Refused {}: it has tls={}; expected tls={}",
          channel.remoteAddress(),
          hasTls,
          credentials.hasTls());
    } else {
      return services.apply(Byte.toUnsignedInt(preamble.get(7)));
    }
    return null;
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    LOGGER.debug("Connection from {} failed", context.channel().remoteAddress(), error);
    context.close();
  }
}
