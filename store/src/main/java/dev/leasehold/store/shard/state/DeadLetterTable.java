package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dead letters by object and version. Object types are hashed into buckets, and a bucket gets no
 * more bytes than remain free, so one failing type leaves room for the others. A letter beyond that
 * is dropped, counted and logged. See journal/dead-letter-limit.md.
 */
public final class DeadLetterTable {
  public static final long DEFAULT_MAX_BYTES = 2L << 30;

  private static final Logger LOGGER = LoggerFactory.getLogger(DeadLetterTable.class);
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int DROPS_PER_WARNING = 10_000;

  /** Part of the stored format. */
  private static final int BUCKET_COUNT = 1024;

  /**
   * Keeps a displaced letter apart from the next exported ones, which may have the same payload.
   */
  private static final long IMPORT_VERSION_STRIDE = 1L << 20;

  private final OverlayTable table;

  private final Map<Integer, Long> bytesByBucket = new TreeMap<>();
  private long byteCount;
  private long maxBytes;
  private long droppedCount;

  /** {@code maxBytes} is 0 until a {@link Command.LimitDeadLetters} is applied. */
  record Row(long maxBytes, long droppedCount, Map<Integer, Long> bytesByBucket) {}

  /** {@code row} is null for a new shard, and for a checkpoint from before format version 3. */
  DeadLetterTable(OverlayTable table, @Nullable Row row) {
    this.table = table;
    if (row == null) {
      table.scan(
          StorageKeys.getFirstKey(StorageKeys.DEAD_LETTER),
          StorageKeys.getEndKey(StorageKeys.DEAD_LETTER),
          (key, payload) -> {
            addBytes(getBucket(key), getSize(key, payload));
            return true;
          });
    } else {
      maxBytes = row.maxBytes();
      droppedCount = row.droppedCount();
      row.bytesByBucket().forEach(this::addBytes);
    }
  }

  Row toRow() {
    return new Row(maxBytes, droppedCount, new TreeMap<>(bytesByBucket));
  }

  public boolean hasLimit() {
    return maxBytes != 0;
  }

  void setLimit(long newMaxBytes) {
    maxBytes = newMaxBytes;
  }

  public long getByteCount() {
    return byteCount;
  }

  public long getDroppedCount() {
    return droppedCount;
  }

  /** Stores or drops the letter of a turn, whose {@code version} no other letter has. */
  void put(String objectId, long version, byte[] payload) {
    byte[] key = encodeKey(objectId, version);
    long size = getSize(key, payload);
    if (!hasLimit()
        || bytesByBucket.getOrDefault(getBucket(key), 0L) + size <= maxBytes - byteCount - size) {
      addLetter(key, payload);
    } else if (droppedCount++ % DROPS_PER_WARNING == 0) {
      LOGGER.warn(
          "Dropped the dead letter of {} at version {}, and {} earlier ones: the shard's letters take {} of {} bytes, and its type has used its share. Retry or discard some",
          objectId,
          version,
          droppedCount - 1,
          byteCount,
          maxBytes);
    }
  }

  /**
   * Stores an imported letter without replacing another one, and returns the version that it got. A
   * repeated call has the same result. The limit does not apply.
   */
  long importLetter(String objectId, long exportedVersion, byte[] payload) {
    for (long version = exportedVersion; ; version += IMPORT_VERSION_STRIDE) {
      byte[] stored = table.get(encodeKey(objectId, version));
      if (stored.length == 0) {
        addLetter(encodeKey(objectId, version), payload);
        return version;
      }
      if (Arrays.equals(stored, payload)) {
        return version;
      }
    }
  }

  void delete(String objectId, long version) {
    byte[] key = encodeKey(objectId, version);
    addBytes(getBucket(key), -getSize(key, table.get(key)));
    table.delete(key);
  }

  public List<ShardResponse.DeadLetter> listPage(ShardRequest.ListDeadLetters request) {
    List<ShardResponse.DeadLetter> page = new ArrayList<>();
    long[] pageBytes = {0};
    table.scan(
        StorageKeys.getSuccessor(encodeKey(request.afterObjectId(), request.afterVersion())),
        StorageKeys.getEndKey(StorageKeys.DEAD_LETTER),
        (key, value) -> {
          if (page.size() >= request.limit()) {
            return false;
          }
          page.add(
              new ShardResponse.DeadLetter(
                  StorageKeys.decodeNumberedKeyId(key),
                  StorageKeys.decodeNumberedKeyNumber(key),
                  value));
          pageBytes[0] += value.length;
          return pageBytes[0] < MAX_PAGE_BYTES;
        });
    return page;
  }

  private void addLetter(byte[] key, byte[] payload) {
    table.put(key, payload);
    addBytes(getBucket(key), getSize(key, payload));
  }

  private void addBytes(int bucket, long addedBytes) {
    byteCount += addedBytes;
    bytesByBucket.merge(bucket, addedBytes, Long::sum);
    bytesByBucket.remove(bucket, 0L);
  }

  private static long getSize(byte[] key, byte[] payload) {
    return payload.length == 0 ? 0 : (long) key.length + payload.length;
  }

  /** The ID in a deletion comes from an operator, and may lack a type. */
  private static int getBucket(byte[] key) {
    String objectId = StorageKeys.decodeNumberedKeyId(key);
    return Math.floorMod(objectId.substring(0, objectId.indexOf('/') + 1).hashCode(), BUCKET_COUNT);
  }

  private static byte[] encodeKey(String objectId, long version) {
    return StorageKeys.encodeNumberedKey(StorageKeys.DEAD_LETTER, objectId, version);
  }
}
