package dev.leasehold.transport.netty;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compresses each direction of a connection as one Zstandard stream, which is flushed with every
 * write. A small frame can thus refer to the previous ones; Netty's own encoder would start each
 * afresh.
 */
final class StreamCompression extends ChannelDuplexHandler {
  /** A store node has a window for each worker, and they should fit its cache. */
  private static final int WINDOW_LOG = 15;

  /**
   * A negative level builds no Huffman table for a frame. Against level 1, that saves a third of
   * the time for a tenth more bytes.
   */
  private static final int LEVEL = -1;

  private static final int HASH_LOG = 12;
  private static final int MAX_OUTPUT_BYTES = 64 << 10;
  private static final int MIN_OUTPUT_BYTES = 256;
  private static final int USUAL_RATIO = 6;

  private static final FastThreadLocal<ZstdCompressCtx> SHARED_COMPRESSORS =
      new FastThreadLocal<>() {
        @Override
        protected ZstdCompressCtx initialValue() {
          return createCompressor();
        }

        @Override
        protected void onRemoval(ZstdCompressCtx compressor) {
          compressor.close();
        }
      };

  private final @Nullable ZstdCompressCtx ownCompressor;
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx().setLongMax(WINDOW_LOG);
  private final BooleanSupplier isClosed;

  /** They stay compressed while the channel does not read, because one can expand to any size. */
  private final Queue<ByteBuf> inputs = new ArrayDeque<>();

  /** After a full buffer, the decompressor may hold more output. */
  private boolean wasFull;

  /**
   * @param keepsHistory false compresses each write by itself, with the thread's context. That is
   *     for a thread with many connections, whose own contexts would be cold at each write.
   * @param isClosed stops decompression at once; the channel itself closes in a later task
   */
  StreamCompression(boolean keepsHistory, BooleanSupplier isClosed) {
    this.isClosed = isClosed;
    ownCompressor = keepsHistory ? createCompressor() : null;
  }

  /** Loads the native library, which is unpacked into the temporary directory. */
  static void loadLibrary() {
    try {
      Native.load();
    } catch (LinkageError error) {
      throw new IllegalStateException(
          "cannot load the compression library; java.io.tmpdir (%s) must be writable and allow execution: %s"
              .formatted(System.getProperty("java.io.tmpdir"), error.getMessage()),
          error);
    }
  }

  private static ZstdCompressCtx createCompressor() {
    return new ZstdCompressCtx()
        .setLevel(LEVEL)
        .setWindowLog(WINDOW_LOG)
        .setHashLog(HASH_LOG)
        .setMinMatch(5);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ZstdCompressCtx compressor = ownCompressor == null ? SHARED_COMPRESSORS.get() : ownCompressor;
    EndDirective directive = ownCompressor == null ? EndDirective.END : EndDirective.FLUSH;
    ByteBuf input = (ByteBuf) message;
    ByteBuf output = context.alloc().directBuffer(MIN_OUTPUT_BYTES + input.readableBytes() / 2);
    try {
      ByteBuffer source = input.nioBuffer();
      for (boolean isFlushed = false; !isFlushed; ) {
        ByteBuffer target =
            toWritable(output.ensureWritable(MIN_OUTPUT_BYTES + output.readableBytes()));
        isFlushed =
            compressor.compressByteBufferStream(target, source, directive)
                && !source.hasRemaining();
        output.writerIndex(output.capacity() - target.remaining());
      }
      context.write(output.retain(), promise);
    } catch (RuntimeException | Error error) {
      // The rest of this write must not reach another connection.
      SHARED_COMPRESSORS.remove();
      throw error;
    } finally {
      input.release();
      output.release();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    inputs.add((ByteBuf) message);
    decompressInputs(context);
  }

  @Override
  public void read(ChannelHandlerContext context) {
    decompressInputs(context);
    if (inputs.isEmpty()) {
      context.read();
    }
  }

  private void decompressInputs(ChannelHandlerContext context) {
    while (!inputs.isEmpty()
        && context.channel().config().isAutoRead()
        && !isClosed.getAsBoolean()) {
      ByteBuf input = inputs.element();
      ByteBuffer source = input.nioBuffer();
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
        input.readerIndex(input.writerIndex() - source.remaining());
        if (!wasFull && !input.isReadable()) {
          inputs.remove().release();
        }
        context.fireChannelRead(output.retain());
      } catch (RuntimeException error) {
        discardInputs();
        throw error;
      } finally {
        output.release();
      }
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (ownCompressor != null) {
      ownCompressor.close();
    }
    decompressor.close();
    discardInputs();
  }

  private void discardInputs() {
    inputs.forEach(ByteBuf::release);
    inputs.clear();
  }

  private static ByteBuffer toWritable(ByteBuf buffer) {
    return buffer.nioBuffer(buffer.writerIndex(), buffer.writableBytes());
  }
}
