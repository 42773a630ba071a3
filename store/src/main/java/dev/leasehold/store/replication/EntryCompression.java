package dev.leasehold.store.replication;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.store.migration.Lz4Entries;
import dev.leasehold.transport.Connection;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The stored and replicated form of a proposal: one Zstandard frame. The leader compresses once,
 * which reduces three disk writes and two network transfers. Any other bytes are {@link
 * Lz4Entries}.
 */
final class EntryCompression {
  private static final int FRAME_PREFIX = 0x28B52FFD;

  /** A Zstandard block of 4 bytes can repeat one byte 128 Ki times. */
  private static final long MAX_FRAME_EXPANSION_FACTOR = 32 << 10;

  /** A context holds native memory, and the threads that use one come and go. */
  private static final Queue<ZstdCompressCtx> COMPRESSORS = new ConcurrentLinkedQueue<>();

  private static final Queue<ZstdDecompressCtx> DECOMPRESSORS = new ConcurrentLinkedQueue<>();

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
    return readPrefix(stored) == FRAME_PREFIX
        ? decompressFrame(stored)
        : Lz4Entries.decompressEntry(stored, readPrefix(stored));
  }
}
