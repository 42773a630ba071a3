package dev.leasehold.worker.executor;

/**
 * Operations on the set of types whose ticks, timers or hooks led, over any number of generations,
 * to a handler or an object. It is a {@code long} with up to three hashes of type names. A client's
 * command has none.
 */
final class CreatorTypes {
  static final long NONE = 0;

  /** Stands for any set of more than three types, and contains every type. */
  private static final long OVERFLOW = -1;

  private static final int HASH_BITS = 21;
  private static final int HASH_MASK = (1 << HASH_BITS) - 1;

  private CreatorTypes() {}

  /** Returns a hash that is not 0. It is stored, so it must not change. */
  static int hashType(String typeName) {
    return Math.floorMod(typeName.hashCode(), HASH_MASK) + 1;
  }

  static long addType(long creatorTypes, int typeHash) {
    if (containsType(creatorTypes, typeHash)) {
      return creatorTypes;
    }
    return creatorTypes >>> (2 * HASH_BITS) == 0
        ? (creatorTypes << HASH_BITS) | typeHash
        : OVERFLOW;
  }

  static boolean containsType(long creatorTypes, int typeHash) {
    for (long remaining = creatorTypes; remaining != 0; remaining >>>= HASH_BITS) {
      if ((remaining & HASH_MASK) == typeHash) {
        return true;
      }
    }
    return creatorTypes == OVERFLOW;
  }
}
