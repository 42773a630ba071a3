package dev.leasehold.store.migration;

import dev.leasehold.protocol.codec.DecodingException;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * The stored log entries of formats 1 and 2: the length (4 bytes) and one LZ4 block. None is as
 * long as the first bytes of a Zstandard frame would state.
 */
public final class Lz4Entries {
  /** One byte of an LZ4 block adds at most this many bytes to a match. */
  private static final long MAX_EXPANSION_FACTOR = 255;

  private Lz4Entries() {}

  /** {@code expectedLength} is the number in the first bytes of {@code stored}. */
  public static byte[] decompressEntry(byte[] stored, int expectedLength) {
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
          LZ4Factory.fastestInstance()
              .safeDecompressor()
              .decompress(stored, Integer.BYTES, stored.length - Integer.BYTES, entry, 0);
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
