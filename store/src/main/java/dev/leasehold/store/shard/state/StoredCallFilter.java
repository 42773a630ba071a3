package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.store.group.StorageView;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Tells, without a read of storage, that a new UUIDv7 call ID is not stored. Immutable.
 *
 * <p>Almost all stored IDs are older than a new one. Those dated after {@link #getBoundMillis}, by
 * a client with a fast clock, are listed by a fingerprint, so that they do not make other clients'
 * calls read storage.
 */
final class StoredCallFilter {
  private static final int MAX_FINGERPRINT_COUNT = 1 << 18;

  /** A fingerprint is the 48-bit timestamp, followed by this many bits of the key's hash. */
  private static final int HASH_BITS = 15;

  private final long boundMillis;
  private final long[] sortedFingerprints;

  private StoredCallFilter(long boundMillis, long[] sortedFingerprints) {
    this.boundMillis = boundMillis;
    this.sortedFingerprints = sortedFingerprints;
  }

  static StoredCallFilter readFrom(StorageView view, long boundMillis) {
    LongArrayList fingerprints = new LongArrayList();
    view.scan(
        StorageKeys.encodeTimedKey(StorageKeys.CALL, boundMillis + 1, StorageKeys.EMPTY),
        StorageKeys.encodeTimedKey(StorageKeys.CALL, CallIds.PERMANENT, StorageKeys.EMPTY),
        (key, _) -> {
          collectFingerprint(key, boundMillis, fingerprints);
          return true;
        });
    return new StoredCallFilter(boundMillis, new long[0]).extend(boundMillis, fingerprints);
  }

  /**
   * Adds the fingerprint of the storage key {@code key} if it is dated after {@code boundMillis}.
   */
  static void collectFingerprint(byte[] key, long boundMillis, LongArrayList fingerprints) {
    long timestamp = StorageKeys.decodeTimedKeyTime(key);
    if (timestamp > boundMillis && timestamp != CallIds.PERMANENT) {
      fingerprints.add(computeFingerprint(timestamp, CallTable.hashKey(key)));
    }
  }

  long getBoundMillis() {
    return boundMillis;
  }

  /** Returns the timestamps of the stored IDs after {@link #getBoundMillis}. */
  LongStream streamLaterTimestamps() {
    return Arrays.stream(sortedFingerprints).map(fingerprint -> fingerprint >> HASH_BITS);
  }

  boolean mayContain(long timestampMillis, int keyHash) {
    return timestampMillis <= boundMillis
        || timestampMillis == CallIds.PERMANENT
        || Arrays.binarySearch(sortedFingerprints, computeFingerprint(timestampMillis, keyHash))
            >= 0;
  }

  /**
   * Returns a filter that also contains every ID up to {@code newBoundMillis}, and those of {@code
   * addedFingerprints}.
   */
  StoredCallFilter extend(long newBoundMillis, LongArrayList addedFingerprints) {
    long[] merged =
        LongStream.concat(Arrays.stream(sortedFingerprints), addedFingerprints.longStream())
            .sorted()
            .toArray();
    int excessCount = merged.length - MAX_FINGERPRINT_COUNT;
    long bound =
        Math.max(
            Math.max(boundMillis, newBoundMillis),
            excessCount > 0 ? merged[excessCount - 1] >> HASH_BITS : 0);
    return new StoredCallFilter(
        bound,
        Arrays.stream(merged)
            .dropWhile(fingerprint -> (fingerprint >> HASH_BITS) <= bound)
            .toArray());
  }

  private static long computeFingerprint(long timestampMillis, int keyHash) {
    return (timestampMillis << HASH_BITS) | (keyHash >>> (Integer.SIZE - HASH_BITS));
  }
}
