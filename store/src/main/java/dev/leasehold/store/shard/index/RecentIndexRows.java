package dev.leasehold.store.shard.index;

import dev.leasehold.protocol.index.IndexKey;
import dev.leasehold.protocol.index.IndexKeys;
import dev.leasehold.protocol.index.IndexQuery;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The index rows of the objects whose keys have changed since the latest checkpoint, in order. Only
 * a leader has them, and one thread at a time uses them, never the sequencer.
 */
public final class RecentIndexRows {
  private static final int ROW_PREFIX_BYTES = 1 + Long.BYTES;

  /** By the number of the checkpoint that will contain them. An object is in at most one. */
  private final TreeMap<Integer, Generation> generations = new TreeMap<>();

  private static final class Generation {
    final Map<String, RowBuckets.Row[]> rowsById = new HashMap<>();
    final RowBuckets rows = new RowBuckets();
  }

  /** {@code generation} is the number of the first checkpoint with these keys. */
  public record Change(String objectId, byte[] keys, int generation) {}

  public void applyChange(Change change) {
    for (Generation generation : generations.values()) {
      RowBuckets.Row[] previous = generation.rowsById.remove(change.objectId());
      if (previous != null) {
        for (RowBuckets.Row row : previous) {
          generation.rows.removeRow(row);
        }
      }
    }
    Generation generation = generations.computeIfAbsent(change.generation(), _ -> new Generation());
    List<byte[]> rows = IndexKeys.listRows(StorageKeys.INDEX, change.objectId(), change.keys());
    RowBuckets.Row[] added = new RowBuckets.Row[rows.size()];
    Arrays.setAll(added, index -> generation.rows.addRow(rows.get(index)));
    generation.rowsById.put(change.objectId(), added);
  }

  /** Forgets the changes that checkpoint {@code completedGeneration} contains. */
  public void dropSavedChanges(int completedGeneration) {
    generations.headMap(completedGeneration, true).clear();
  }

  /** {@code view} must be the checkpoint of the latest {@link #dropSavedChanges}. */
  public List<byte[]> readPage(StorageView view, IndexQuery query, Predicate<String> isLocal) {
    byte[] fromRow = encodeRow(query, query.from());
    byte[] toRow = encodeRow(query, query.to());
    List<byte[]> rows = new ArrayList<>();
    for (Generation generation : generations.values()) {

      int endIndex = rows.size() + query.getEntryCount();
      generation.rows.scanRows(
          fromRow,
          toRow,
          query.isReverse(),
          row -> {
            if (isLocal.test(IndexKey.decodeObjectId(row))) {
              rows.add(row);
            }
            return rows.size() < endIndex;
          });
      if (rows.size() == endIndex) {
        // No row beyond these can be on the page, and storage may have many outdated ones there.
        fromRow = query.isReverse() ? rows.getLast() : fromRow;
        toRow = query.isReverse() ? toRow : rows.getLast();
      }
    }
    int endIndex = rows.size() + query.getEntryCount();
    BiPredicate<byte[], byte[]> visitor =
        (row, _) -> {
          String objectId = IndexKey.decodeObjectId(row);
          if (!hasChanged(objectId) && isLocal.test(objectId)) {
            rows.add(row);
          }
          return rows.size() < endIndex;
        };
    if (query.isReverse()) {
      view.scanBackward(fromRow, toRow, visitor);
    } else {
      view.scan(fromRow, toRow, visitor);
    }
    return query.selectEntries(
        rows.stream().map(row -> Arrays.copyOfRange(row, ROW_PREFIX_BYTES, row.length)));
  }

  private boolean hasChanged(String objectId) {
    for (Generation generation : generations.values()) {
      if (generation.rowsById.containsKey(objectId)) {
        return true;
      }
    }
    return false;
  }

  private static byte[] encodeRow(IndexQuery query, byte[] entry) {
    return StorageKeys.encodeTimedKey(StorageKeys.INDEX, query.indexId(), entry);
  }
}
