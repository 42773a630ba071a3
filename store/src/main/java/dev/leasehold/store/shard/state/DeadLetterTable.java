package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Dead letters by object and version. None is dropped: while they exceed the limit, the leader
 * stops their sources. See journal/decisions/store/dead-letter-limit.md.
 */
public final class DeadLetterTable {
  public static final long DEFAULT_MAX_BYTES = 2L << 30;

  private static final int MAX_PAGE_BYTES = 4 << 20;

  /**
   * Keeps a displaced letter apart from the next exported ones, which may have the same payload.
   */
  private static final long IMPORT_VERSION_STRIDE = 1L << 20;

  private final OverlayTable table;

  @Nullable ChangeListener changeListener;
  private long byteCount;
  private long maxBytes;

  /** {@code maxBytes} is 0 until a {@link Command.LimitDeadLetters} is applied. */
  public record Row(long maxBytes, long byteCount) {}

  /** {@code row} is null for a new shard, and for a checkpoint from before format version 3. */
  DeadLetterTable(OverlayTable table, @Nullable Row row) {
    this.table = table;
    if (row == null) {
      table.scan(
          StorageKeys.getFirstKey(StorageKeys.DEAD_LETTER),
          StorageKeys.getEndKey(StorageKeys.DEAD_LETTER),
          (key, payload) -> {
            byteCount += getSize(key, payload);
            return true;
          });
    } else {
      maxBytes = row.maxBytes();
      byteCount = row.byteCount();
    }
  }

  Row toRow() {
    return new Row(maxBytes, byteCount);
  }

  public boolean hasLimit() {
    return maxBytes != 0;
  }

  void setLimit(long newMaxBytes) {
    maxBytes = newMaxBytes;
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  public long getByteCount() {
    return byteCount;
  }

  public boolean isFull() {
    return hasLimit() && byteCount > maxBytes;
  }

  /** Stores the letter of a turn, whose {@code version} no other letter has. */
  void put(String objectId, long version, byte[] payload) {
    addLetter(encodeKey(objectId, version), payload);
  }

  /**
   * Stores an imported letter without replacing another one, and returns the version that it got. A
   * repeated call has the same result.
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
    replaceRow(encodeKey(objectId, version), StorageKeys.EMPTY);
  }

  /** Returns the letter with a storage key, or an empty array. */
  public byte[] readRow(byte[] key) {
    return table.get(key);
  }

  /** An empty {@code payload} deletes the letter. */
  void replaceRow(byte[] key, byte[] payload) {
    byteCount -= getSize(key, table.get(key));
    addLetter(key, payload);
  }

  /** Lists the letters of the objects whose IDs match {@code filter}. */
  public List<ShardResponse.DeadLetter> listPage(
      ShardRequest.ListDeadLetters request, Predicate<String> filter) {
    List<ShardResponse.DeadLetter> page = new ArrayList<>();
    long[] pageBytes = {0};
    table.scan(
        StorageKeys.getSuccessor(encodeKey(request.afterObjectId(), request.afterVersion())),
        StorageKeys.getEndKey(StorageKeys.DEAD_LETTER),
        (key, value) -> {
          if (page.size() >= request.limit()) {
            return false;
          }
          if (!filter.test(StorageKeys.decodeNumberedKeyId(key))) {
            return true;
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
    byteCount += getSize(key, payload);
    if (changeListener != null) {
      changeListener.onDeadLetterChanged(key);
    }
  }

  private static long getSize(byte[] key, byte[] payload) {
    return payload.length == 0 ? 0 : (long) key.length + payload.length;
  }

  private static byte[] encodeKey(String objectId, long version) {
    return StorageKeys.encodeNumberedKey(StorageKeys.DEAD_LETTER, objectId, version);
  }
}
