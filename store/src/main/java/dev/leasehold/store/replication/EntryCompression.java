package dev.leasehold.store.replication;

import dev.leasehold.protocol.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The stored and replicated form of a proposal: its length (4 bytes) and one LZ4 block. The leader
 * compresses once, which reduces three disk writes and two network transfers.
 */
final class EntryCompression {
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  /** One byte of an LZ4 block adds at most this many bytes to a match. */
  private static final long MAX_EXPANSION_FACTOR = 255;

  private EntryCompression() {}

  static byte[] compressEntry(byte[] entry) {
    byte[] output = new byte[Integer.BYTES + COMPRESSOR.maxCompressedLength(entry.length)];
    ByteBuffer.wrap(output).putInt(entry.length);
    return Arrays.copyOf(
        output, Integer.BYTES + COMPRESSOR.compress(entry, 0, entry.length, output, Integer.BYTES));
  }

  static byte[] decompressEntry(byte[] stored) {
    int expectedLength = stored.length < Integer.BYTES ? 0 : ByteBuffer.wrap(stored).getInt();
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
