package dev.leasehold.store.log;

/** Infers the kind of damage from a CRC32C mismatch. */
final class ChecksumErrors {
  /** Castagnoli's polynomial, in reflected bit order. */
  private static final int POLYNOMIAL = 0x82F63B78;

  private ChecksumErrors() {}

  /**
   * Returns whether one flipped bit, in {@code byteCount} bytes or in their checksum, explains
   * {@code syndrome}, the XOR of the stored and the computed checksum. A CRC is linear, so a bit's
   * syndrome depends only on its distance from the end.
   */
  static boolean isSingleBitError(int syndrome, int byteCount) {
    // The first 32 values are those of the checksum's own bits.
    int bitSyndrome = Integer.MIN_VALUE;
    for (long distance = 0; distance < Integer.SIZE + (long) byteCount * Byte.SIZE; distance++) {
      if (bitSyndrome == syndrome) {
        return true;
      }
      bitSyndrome = (bitSyndrome >>> 1) ^ (-(bitSyndrome & 1) & POLYNOMIAL);
    }
    return false;
  }
}
