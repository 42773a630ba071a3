package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.StorageView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Finds the rows of some objects, one page at a time. Keys are not ordered by hash, so it reads
 * every row of its prefixes. Successive pages may read later checkpoints.
 */
public final class RangeScan {
  /** Keeps a page's share of a reader thread to tens of milliseconds. */
  private static final int MAX_SCANNED_ROW_COUNT = 32_768;

  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** For each remaining prefix, the key at which it continues. */
  private final ArrayDeque<byte[]> fromKeys;

  private final Predicate<String> filter;
  private final int maxRowCount;

  /**
   * Each of {@code fromKeys} is read up to the end of its prefix. {@code filter} gets object IDs.
   */
  public RangeScan(List<byte[]> fromKeys, Predicate<String> filter, int maxRowCount) {
    this.fromKeys = new ArrayDeque<>(fromKeys);
    this.filter = filter;
    this.maxRowCount = maxRowCount;
  }

  public boolean isFinished() {
    return fromKeys.isEmpty();
  }

  /** Returns the next matching rows, which may be none. One thread at a time may call it. */
  public List<ShardResponse.StorageEntry> readPage(StorageView view) {
    List<ShardResponse.StorageEntry> rows = new ArrayList<>();
    byte[] fromKey = fromKeys.removeFirst();
    int[] scannedCount = {0};
    long[] byteCount = {0};
    view.scan(
        fromKey,
        StorageKeys.getEndKey(fromKey[0]),
        (key, value) -> {
          if (scannedCount[0]++ == MAX_SCANNED_ROW_COUNT
              || rows.size() == maxRowCount
              || byteCount[0] >= MAX_PAGE_BYTES) {
            fromKeys.addFirst(key);
            return false;
          }
          StoredRows.visitObjectIds(
              key,
              value,
              objectId -> {
                if (filter.test(objectId)) {
                  rows.add(new ShardResponse.StorageEntry(key, value));
                  byteCount[0] += key.length + value.length;
                }
              });
          return true;
        });
    return rows;
  }
}
