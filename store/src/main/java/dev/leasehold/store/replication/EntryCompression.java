package dev.leasehold.store.replication;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.transport.Connection;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The stored and replicated form of a proposal: one Zstandard frame. The leader compresses once,
 * which reduces three disk writes and two network transfers. Formats 1 and 2 have the length (4
 * bytes) and one LZ4 block; no entry is as long as a frame's first bytes would state.
 */
final class EntryCompression {
  private static final int FRAME_PREFIX = 0x28B52FFD;

  /** A Zstandard block of 4 bytes can repeat one byte 128 Ki times. */
  private static final long MAX_FRAME_EXPANSION_FACTOR = 32 << 10;

  /** A context holds native memory, and the threads that use one come and go. */
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();

  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  /** One byte of an LZ4 block adds at most this many bytes to a match. */
  private static final long MAX_EXPANSION_FACTOR = 255;

  private EntryCompression() {}

  static byte[] compressEntry(byte[] entry) {
    ZstdCompressCtx compressor =
        Objects.requireNonNullElseGet(COMPRESSORS.poll(), () -> new ZstdCompressCtx().setLevel(1));
    byte[] stored = compressor.compress(entry);
    COMPRESSORS.add(compressor);
    return stored;
  }

  /** Returns the length that {@code stored} states for its entry, unchecked. */
  static long readLength(byte[] stored) {
    int prefix = readPrefix(stored);
    return prefix == FRAME_PREFIX ? Zstd.getFrameContentSize(stored) : prefix;
  }

  private static int readPrefix(byte[] stored) {
    return stored.length < Integer.BYTES ? 0 : ByteBuffer.wrap(stored).getInt();
  }

  private static byte[] decompressFrame(byte[] stored) {
    long length = Zstd.getFrameContentSize(stored);
    if (length <= 0
        || length
            > Math.min(
                2L * Connection.MAX_FRAME_BYTES, MAX_FRAME_EXPANSION_FACTOR * stored.length)) {
      throw new DecodingException(
          "A Zstandard frame of " + stored.length + " bytes states the length " + length);
    }
    ZstdDecompressCtx decompressor =
        Objects.requireNonNullElseGet(DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
    try {
      return decompressor.decompress(stored, (int) length);
    } catch (ZstdException error) {
      throw new DecodingException("A log entry is not a valid Zstandard frame", error);
    } finally {
      DECOMPRESSORS.add(decompressor);
    }
  }

  static byte[] decompressEntry(byte[] stored) {
    int expectedLength = readPrefix(stored);
    if (expectedLength == FRAME_PREFIX) {
      return decompressFrame(stored);
    }
    if (expectedLength <= 0 || expectedLength > MAX_EXPANSION_FACTOR * stored.length) {
      throw new DecodingException(
          "A compressed log entry of "
              + stored.length
              + " bytes states the length "
              + expectedLength);
    }
    byte[] entry = new byte[expectedLength];
    int length;
    try {
      length =
          DECOMPRESSOR.decompress(stored, Integer.BYTES, stored.length - Integer.BYTES, entry, 0);
    } catch (LZ4Exception error) {
      throw new DecodingException("A log entry is not a valid LZ4 block", error);
    }
    if (length != entry.length) {
      throw new DecodingException(
          "A log entry decompressed to " + length + " bytes; expected " + entry.length);
    }
    return entry;
  }
}
