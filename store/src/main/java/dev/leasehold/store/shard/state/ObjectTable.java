package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ObjectMap;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of object headers and logs over the latest checkpoint. Memory follows the
 * active set.
 */
public final class ObjectTable {
  private static final int PREFETCHED_CHAIN_COUNT = 32;

  private final ObjectMap<StoredObject> objects =
      new ObjectMap<>(
          object ->
              object.epoch
                  + object.lastFragment
                  + object.modifiedGeneration
                  + object.getAttachmentIndex());
  private final Arena arena = new Arena();

  /** The unowned objects in memory that have a timer; storage may not index them yet. */
  private final Set<StoredObject> unownedWithTimers = new LinkedHashSet<>();

  private List<StoredObject> modified = new ArrayList<>();
  private StorageView view;
  private int generation = 1;
  private int completedGeneration;

  private long capturedArenaEnd = arena.getEnd();

  ObjectTable(StorageView view, Map<Long, Registration> registrations) {
    this.view = view;
    view.scan(
        StorageKeys.getFirstKey(StorageKeys.RESIDENT),
        StorageKeys.getEndKey(StorageKeys.RESIDENT),
        (key, _) -> {
          StoredObject.Row row = requireNonNull(readRow(StorageKeys.decodeObjectKey(key)));
          StoredObject object = new StoredObject(row, registrations.get(row.registrationId()));
          objects.put(object.id, object);
          updateTimerIndex(object);
          return true;
        });
  }

  public StorageView getView() {
    return view;
  }

  public Collection<StoredObject> getCachedObjects() {
    return objects.values();
  }

  public Set<StoredObject> getUnownedWithTimers() {
    return unownedWithTimers;
  }

  /** Returns the object if it is in memory, as every owned object is. */
  public @Nullable StoredObject getCached(String objectId) {
    return objects.get(objectId);
  }

  /**
   * Returns the object, with an empty header if it is unknown. The caller modifies it, gives it a
   * queue or calls {@link #evictIfUnused}.
   */
  public StoredObject load(String objectId) {
    StoredObject object = objects.get(objectId);
    if (object == null) {
      StoredObject.Row row = readRow(objectId);
      object = row == null ? new StoredObject(objectId) : new StoredObject(row, null);
      objects.put(object.id, object);
    }
    return object;
  }

  private StoredObject.@Nullable Row readRow(String objectId) {
    byte[] value = view.get(StorageKeys.encodeObjectKey(StorageKeys.HEADER, objectId));
    return value == null ? null : StoredObject.Row.CODEC.decode(value);
  }

  public <T> void prefetchObjects(List<T> elements, Function<T, String> idReader) {
    objects.prefetchEntries(elements, idReader);
  }

  void markModified(StoredObject object) {
    if (object.modifiedGeneration != generation) {
      object.modifiedGeneration = generation;
      modified.add(object);
    }
  }

  void appendLog(StoredObject object, byte[] data, int recordFlags) {
    markModified(object);
    object.appendLog(arena, data, recordFlags);
  }

  /** Call this after the owner of {@code object} has changed, or its timer while it is unowned. */
  void updateTimerIndex(StoredObject object) {
    if (object.owner == null && object.wakeTimeMillis != 0) {
      unownedWithTimers.add(object);
    } else if (!unownedWithTimers.isEmpty()) {
      unownedWithTimers.remove(object);
    }
  }

  public void evictIfUnused(StoredObject object) {
    if (!object.isResident()
        && object.getAttachmentIndex() == 0
        && object.modifiedGeneration <= completedGeneration) {
      objects.remove(object.id, object);
      unownedWithTimers.remove(object);
    }
  }

  /** Returns the parts of {@code object} that the current {@link #getView} lacks. */
  public ObjectLogs.PartialImage readPartialImage(StoredObject object) {
    List<byte[]> tail =
        ObjectLogs.readArenaSegments(arena, object.lastFragment, object.firstSegment);
    long storedLength = object.logLength;
    for (byte[] segment : tail) {
      storedLength -= segment.length;
    }
    return new ObjectLogs.PartialImage(object.toHeader(), object.firstSegment, storedLength, tail);
  }

  Checkpoint captureCheckpoint() {
    List<StoredObject> captured = modified;
    modified = new ArrayList<>();
    List<ObjectChange> changes = new ArrayList<>(captured.size());
    List<StoredObject> evictable = new ArrayList<>();
    for (StoredObject object : captured) {
      changes.add(object.captureChange());
      if (!object.isResident()) {
        evictable.add(object);
      }
    }
    int capturedGeneration = generation++;
    Arena fragments = arena.createView(capturedArenaEnd);
    capturedArenaEnd = arena.getEnd();
    return new Checkpoint() {
      @Override
      public void writeTo(StorageWriter writer) {
        // Ordered keys save RocksDB slightly more than the sort costs.
        changes.sort(Comparator.comparing(ObjectChange::objectId));
        changes.forEach(change -> change.writeHeader(writer));
        changes.stream()
            .gather(Gatherers.windowFixed(PREFETCHED_CHAIN_COUNT))
            .forEach(
                group -> {
                  fragments.prefetchChains(
                      group.stream().mapToLong(ObjectChange::lastFragment).toArray());
                  group.forEach(change -> change.writeLog(writer, fragments));
                });
        changes.forEach(change -> change.writeIndexes(writer));
      }

      @Override
      public void complete(StorageView newView) {
        view = newView;
        completedGeneration = capturedGeneration;
        arena.discardBefore(fragments.getEnd());
        evictable.forEach(ObjectTable.this::evictIfUnused);
      }
    };
  }
}
