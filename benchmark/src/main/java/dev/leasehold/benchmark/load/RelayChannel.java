package dev.leasehold.benchmark.load;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;

/**
 * The connection between the load generator and a {@link SocketRelay}. A frame is a length, a kind,
 * a connection index and a payload. Both ends must run the same version.
 */
final class RelayChannel {
  /** Toward the relay a request, and from it the corresponding event. */
  enum Kind {
    CONNECT,
    MESSAGE,
    CLOSE,
    ECHO
  }

  /** Receives frames. {@code payload} is valid only during the call. */
  interface FrameListener {
    void onFrame(Kind kind, int index, ByteBuf payload);
  }

  private static final Kind[] KINDS = Kind.values();
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int MAX_FRAME_BYTES = 2 << 20;

  private final Channel channel;

  RelayChannel(Channel channel, FrameListener listener) {
    this.channel = channel;
    channel
        .pipeline()
        .addLast(
            new FlushConsolidationHandler(
                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
            new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                listener.onFrame(KINDS[frame.readByte()], frame.readInt(), frame);
              }
            });
  }

  void sendFrame(Kind kind, int index) {
    sendFrame(kind, index, Unpooled.EMPTY_BUFFER);
  }

  /** Sends a copy of {@code payload}. */
  void sendFrame(Kind kind, int index, ByteBuf payload) {
    int length = HEADER_BYTES + payload.readableBytes();
    ByteBuf frame = channel.alloc().buffer(Integer.BYTES + length);
    frame.writeInt(length).writeByte(kind.ordinal()).writeInt(index).writeBytes(payload);
    channel.writeAndFlush(frame);
  }
}
