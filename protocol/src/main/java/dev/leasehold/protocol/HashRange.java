package dev.leasehold.protocol;

/** The routing hashes {@code firstHash <= hash < endHash}. It is never empty. */
public record HashRange(long firstHash, long endHash) {
  public HashRange {
    if (firstHash < 0 || firstHash >= endHash || endHash > ShardMap.HASH_LIMIT) {
      throw new IllegalArgumentException(
          "expected 0 <= firstHash (%d) < endHash (%d) <= %d"
              .formatted(firstHash, endHash, ShardMap.HASH_LIMIT));
    }
  }

  public boolean contains(long hash) {
    return hash >= firstHash && hash < endHash;
  }

  public boolean contains(HashRange other) {
    return other.firstHash >= firstHash && other.endHash <= endHash;
  }

  /** Returns the first and last hash in hexadecimal. */
  @Override
  public String toString() {
    return "%08x-%08x".formatted(firstHash, endHash - 1);
  }
}
