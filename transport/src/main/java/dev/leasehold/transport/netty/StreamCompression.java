package dev.leasehold.transport.netty;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;

/**
 * Compresses each direction of a connection as one Zstandard stream, which is flushed with every
 * write. A small frame thus refers to the previous ones; Netty's own encoder would start each
 * afresh.
 */
final class StreamCompression extends ChannelDuplexHandler {
  /** A store node has two windows for each worker, and they should fit its cache. */
  private static final int WINDOW_LOG = 15;

  private static final int HASH_LOG = 12;
  private static final int MAX_OUTPUT_BYTES = 64 << 10;
  private static final int MIN_OUTPUT_BYTES = 256;
  private static final int USUAL_RATIO = 6;

  private final ZstdCompressCtx compressor =
      new ZstdCompressCtx()
          .setLevel(1)
          .setWindowLog(WINDOW_LOG)
          .setHashLog(HASH_LOG)
          .setMinMatch(5);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx().setLongMax(WINDOW_LOG);
  private final BooleanSupplier isClosed;

  /** {@code isClosed} stops decompression at once; the channel itself closes in a later task. */
  StreamCompression(BooleanSupplier isClosed) {
    this.isClosed = isClosed;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf input = (ByteBuf) message;
    ByteBuf output = context.alloc().directBuffer(MIN_OUTPUT_BYTES + input.readableBytes() / 2);
    try {
      ByteBuffer source = input.nioBuffer();
      for (boolean isFlushed = false; !isFlushed; ) {
        ByteBuffer target =
            toWritable(output.ensureWritable(MIN_OUTPUT_BYTES + output.readableBytes()));
        isFlushed =
            compressor.compressByteBufferStream(target, source, EndDirective.FLUSH)
                && !source.hasRemaining();
        output.writerIndex(output.capacity() - target.remaining());
      }
      context.write(output.retain(), promise);
    } finally {
      input.release();
      output.release();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      ByteBuffer source = input.nioBuffer();
      // After a full buffer, the decompressor may hold more output.
      for (boolean wasFull = false;
          (wasFull || source.hasRemaining()) && !isClosed.getAsBoolean(); ) {
        ByteBuf output =
            context
                .alloc()
                .directBuffer(
                    wasFull
                        ? MAX_OUTPUT_BYTES
                        : Math.clamp(
                            (long) USUAL_RATIO * source.remaining(),
                            MIN_OUTPUT_BYTES,
                            MAX_OUTPUT_BYTES));
        try {
          ByteBuffer target = toWritable(output);
          decompressor.decompressByteBufferStream(target, source);
          output.writerIndex(output.capacity() - target.remaining());
          wasFull = !target.hasRemaining();
          context.fireChannelRead(output.retain());
        } finally {
          output.release();
        }
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    compressor.close();
    decompressor.close();
  }

  private static ByteBuffer toWritable(ByteBuf buffer) {
    return buffer.nioBuffer(buffer.writerIndex(), buffer.writableBytes());
  }
}
