package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.index.IndexKeys;
import dev.leasehold.protocol.shard.ObjectFlags;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;

/**
 * Knows which indexes are <i>complete</i>: every object of the type that this shard owns has keys
 * that {@linkplain IndexKeys#coversIndex cover} the index.
 *
 * <p>A build adds the index, visits the objects, and marks it complete. Whatever gives the shard
 * one more object without those keys removes the index, so that a build under way does not count.
 */
public final class ShardIndexes {
  private final ObjectTable objects;
  private final Long2ObjectLinkedOpenHashMap<Row> rows = new Long2ObjectLinkedOpenHashMap<>();

  public record Row(long indexId, String type, boolean isComplete) {}

  ShardIndexes(ObjectTable objects, List<Row> storedRows) {
    this.objects = objects;
    storedRows.forEach(row -> rows.put(row.indexId(), row));
  }

  public List<Row> toRows() {
    return List.copyOf(rows.values());
  }

  public boolean isComplete(long indexId) {
    Row row = rows.get(indexId);
    return row != null && row.isComplete();
  }

  List<Long> listCompleteIds() {
    return rows.values().stream().filter(Row::isComplete).map(Row::indexId).toList();
  }

  void beginBuild(Command.BeginIndexBuild build) {
    rows.values()
        .removeIf(
            row -> row.type().equals(build.type()) && !build.indexIds().contains(row.indexId()));
    for (long indexId : build.indexIds()) {
      rows.putIfAbsent(indexId, new Row(indexId, build.type(), false));
    }
  }

  void completeBuild(Command.CompleteIndexBuild build) {
    for (long indexId : build.indexIds()) {
      rows.computeIfPresent(indexId, (_, row) -> new Row(row.indexId(), row.type(), true));
    }
  }

  /** Call it when the shard adopts objects, for which {@code completeIndexIds} are complete. */
  void adoptObjects(List<Long> completeIndexIds) {
    rows.values().removeIf(row -> !completeIndexIds.contains(row.indexId()));
  }

  /** Replaces the keys of one of the shard's objects, which is marked as modified. */
  void updateKeys(int handle, byte[] keys) {
    byte[] previous = objects.indexKeys.getKeys(handle);
    for (int offset = IndexKeys.FIRST_OFFSET;
        offset < previous.length;
        offset = IndexKeys.getNextOffset(previous, offset)) {
      long indexId = IndexKeys.getIndexId(previous, offset);
      if (!IndexKeys.coversIndex(keys, indexId)) {
        rows.remove(indexId);
      }
    }
    objects.setIndexKeys(handle, keys);
  }

  /** Call it after one of the shard's objects has begun or ceased to exist. */
  void updateExistence(int handle) {
    if (!objects.headers.hasAnyFlag(handle, ObjectFlags.EXISTS)) {
      objects.setIndexKeys(handle, IndexKeys.NONE);
    } else if (!rows.isEmpty()) {
      String type = ObjectIds.getType(objects.getObjectId(handle));
      byte[] keys = objects.indexKeys.getKeys(handle);
      rows.values()
          .removeIf(row -> row.type().equals(type) && !IndexKeys.coversIndex(keys, row.indexId()));
    }
  }

  /** Call it when a modified object may run scripts again, so that a build computes its keys. */
  void discardPlaceholders(int handle) {
    if (IndexKeys.hasPlaceholders(objects.indexKeys.getKeys(handle))) {
      updateKeys(handle, IndexKeys.NONE);
    }
  }
}
