package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.group.StorageWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changed objects of one checkpoint, captured by copy on write.
 *
 * <p>Copying 300,000 headers at once would stop the sequencer for tens of milliseconds. Instead
 * each is copied just before its next change, or by one of many short steps. The copies are encoded
 * into the arena, so they do not lengthen collections.
 */
final class ObjectCapture {
  private static final int OBJECTS_PER_STEP = 512;
  private static final int PREFETCHED_CHAIN_COUNT = 32;

  private final List<StoredObject> objects;
  private final Arena arena;
  private final long arenaStart;
  private final List<StoredObject> evictable = new ArrayList<>();

  /** For each copy: the first two words of its storage key, and its position in the arena. */
  private final long[][] columns;

  private int copiedCount;
  private int nextIndex;
  private @Nullable Arena fragments;

  ObjectCapture(List<StoredObject> objects, Arena arena, long arenaStart) {
    this.objects = objects;
    this.arena = arena;
    this.arenaStart = arenaStart;
    columns = new long[3][objects.size()];
  }

  /** Returns the objects that were not resident when they were copied. */
  List<StoredObject> getEvictable() {
    return evictable;
  }

  void copyObject(StoredObject object) {
    ObjectKey key = object.toKey();
    columns[0][copiedCount] = Long.reverseBytes(key.low);
    columns[1][copiedCount] = Long.reverseBytes(key.high);
    columns[2][copiedCount++] =
        arena.append(Arena.NO_POSITION, 0, ObjectChange.CODEC.encode(object.captureChange()));
    if (!object.isResident()) {
      evictable.add(object);
    }
  }

  /**
   * Copies some objects that are unchanged since {@code generation}; returns whether more remain.
   */
  boolean copyNextObjects(int generation) {
    int endIndex = Math.min(objects.size(), nextIndex + OBJECTS_PER_STEP);
    while (nextIndex < endIndex) {
      StoredObject object = objects.get(nextIndex++);
      if (object.modifiedGeneration == generation) {
        copyObject(object);
      }
    }
    if (nextIndex == objects.size() && fragments == null) {
      fragments = arena.createView(arenaStart);
    }
    return fragments == null;
  }

  void writeTo(StorageWriter writer) {
    Arena source = requireNonNull(fragments, "The capture is incomplete");
    // Ordered keys save RocksDB more than the sort costs.
    LongArrays.radixSort(columns);
    List<ObjectChange> indexChanges = new ArrayList<>();
    forEachGroup(
        source,
        group -> {
          group.forEach(change -> change.writeHeader(writer));
          group.stream().filter(ObjectChange::changesIndexes).forEach(indexChanges::add);
        });
    indexChanges.forEach(change -> change.writeIndexes(writer));
    forEachGroup(
        source,
        group -> {
          source.prefetchChains(group.stream().mapToLong(ObjectChange::lastFragment).toArray());
          group.forEach(change -> change.writeLog(writer, source));
        });
  }

  private void forEachGroup(Arena source, Consumer<List<ObjectChange>> action) {
    for (int start = 0; start < copiedCount; start += PREFETCHED_CHAIN_COUNT) {
      long[] positions =
          Arrays.copyOfRange(
              columns[2], start, Math.min(copiedCount, start + PREFETCHED_CHAIN_COUNT));
      source.prefetchChains(positions.clone());
      action.accept(
          Arrays.stream(positions)
              .mapToObj(position -> ObjectChange.CODEC.decode(source.read(position).data()))
              .toList());
    }
  }
}
