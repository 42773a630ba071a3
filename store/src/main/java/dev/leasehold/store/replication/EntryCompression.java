package dev.leasehold.store.replication;

import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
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

  private EntryCompression() {}

  static byte[] compressEntry(byte[] entry) {
    byte[] output = new byte[Integer.BYTES + COMPRESSOR.maxCompressedLength(entry.length)];
    ByteBuffer.wrap(output).putInt(entry.length);
    return Arrays.copyOf(
        output, Integer.BYTES + COMPRESSOR.compress(entry, 0, entry.length, output, Integer.BYTES));
  }

  static byte[] decompressEntry(byte[] stored) {
    byte[] entry = new byte[ByteBuffer.wrap(stored).getInt()];
    int length =
        DECOMPRESSOR.decompress(stored, Integer.BYTES, stored.length - Integer.BYTES, entry, 0);
    if (length != entry.length) {
      throw new IllegalStateException(
          "A log entry decompressed to " + length + " bytes; expected " + entry.length);
    }
    return entry;
  }
}
