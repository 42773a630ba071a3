package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache of object headers and logs over the latest checkpoint. Memory follows the
 * active set.
 */
public final class ObjectTable {
  static final int PREFETCHED_OBJECT_COUNT = 32;
  private static final int PREFETCHED_LOG_BYTES = 128 * PREFETCHED_OBJECT_COUNT;

  private final ObjectIndex objects = new ObjectIndex();
  private final Arena arena = new Arena();

  /** The unowned objects in memory that have a timer; storage may not index them yet. */
  private final Set<StoredObject> unownedWithTimers = new LinkedHashSet<>();

  private List<StoredObject> modified = new ArrayList<>();
  private volatile StorageView view;
  private int generation = 1;
  private int completedGeneration;

  /** The capture of the previous generation, until it is complete. */
  private @Nullable ObjectCapture capture;

  private long capturedArenaEnd = arena.getEnd();

  record StoredHeader(StorageView view, StoredObject.@Nullable Row row) {}

  ObjectTable(StorageView view, Map<Long, Registration> registrations) {
    this.view = view;
    view.scan(
        StorageKeys.getFirstKey(StorageKeys.RESIDENT),
        StorageKeys.getEndKey(StorageKeys.RESIDENT),
        (key, _) -> {
          StoredObject.Row row = requireNonNull(readRow(view, StorageKeys.decodeObjectKey(key)));
          StoredObject object = new StoredObject(row, registrations.get(row.registrationId()));
          objects.addObject(object);
          updateTimerIndex(object);
          return true;
        });
  }

  public StorageView getView() {
    return view;
  }

  public Collection<StoredObject> getCachedObjects() {
    return objects.listObjects();
  }

  public Set<StoredObject> getUnownedWithTimers() {
    return unownedWithTimers;
  }

  /** Returns the object if it is in memory, as every owned object is. */
  public @Nullable StoredObject getCached(String objectId) {
    return getCached(ObjectKey.of(objectId));
  }

  public @Nullable StoredObject getCached(ObjectKey key) {
    return objects.findObject(key);
  }

  /**
   * Returns the object, with an empty header if it is unknown. The caller modifies it, gives it a
   * queue or calls {@link #evictIfUnused}.
   */
  public StoredObject load(String objectId) {
    return load(ObjectKey.of(objectId));
  }

  public StoredObject load(ObjectKey key) {
    StoredObject object = objects.findObject(key);
    if (object == null) {
      StoredObject.Row row =
          key.header != null && key.header.view().equals(view)
              ? key.header.row()
              : readRow(view, key.toObjectId());
      object = row == null ? new StoredObject(key) : new StoredObject(row, null);
      objects.addObject(object);
    }
    return object;
  }

  private static StoredObject.@Nullable Row readRow(StorageView view, String objectId) {
    byte[] value = view.get(StorageKeys.encodeObjectKey(StorageKeys.HEADER, objectId));
    return value == null ? null : StoredObject.Row.CODEC.decode(value);
  }

  /** Does the first half of the lookups of {@code keys}. Callable from any thread. */
  public void guessObjects(List<? extends ObjectKey> keys) {
    objects.guessObjects(keys, 0, keys.size());
    for (ObjectKey key : keys) {
      if (key.guess == null) {
        StorageView current = view;
        try (StorageView retained = retainView(current)) {
          key.header =
              retained == null
                  ? null
                  : new StoredHeader(current, readRow(retained, key.toObjectId()));
        }
      }
    }
  }

  private synchronized @Nullable StorageView retainView(StorageView expected) {
    return expected.equals(view) ? expected.retain() : null;
  }

  /** Other threads can retain the previous view until this returns. */
  private synchronized void replaceView(StorageView newView) {
    view = newView;
  }

  /** Call this for each {@code index} in order, before the lookup of that key. */
  public void prefetchObjects(List<? extends ObjectKey> keys, int index) {
    if (index % PREFETCHED_OBJECT_COUNT == 0) {
      objects.prefetchObjects(keys, index, Math.min(keys.size(), index + PREFETCHED_OBJECT_COUNT));
    }
  }

  /** Returns the memory that completed checkpoints would free. */
  long getUnsavedBytes() {
    return arena.getSize();
  }

  /** Must precede every change to {@code object}, which a capture may not have copied yet. */
  void markModified(StoredObject object) {
    if (object.modifiedGeneration != generation) {
      if (object.isUncaptured) {
        requireNonNull(capture).copyObject(object);
      }
      object.modifiedGeneration = generation;
      object.isUncaptured = true;
      modified.add(object);
    }
  }

  void prefetchLogEnd() {
    arena.prefetchEnd(PREFETCHED_LOG_BYTES);
  }

  void appendLog(StoredObject object, byte[] source, int offset, int length, int recordFlags) {
    object.appendLog(arena, source, offset, length, recordFlags);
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
      objects.removeObject(object);
      unownedWithTimers.remove(object);
    }
  }

  /** Returns the parts of each of {@code selected} that the current {@link #getView} lacks. */
  public List<ObjectLogs.PartialImage> readPartialImages(List<StoredObject> selected) {
    arena.prefetchChains(selected.stream().mapToLong(object -> object.lastFragment).toArray());
    return selected.stream().map(this::readPartialImage).toList();
  }

  private ObjectLogs.PartialImage readPartialImage(StoredObject object) {
    List<byte[]> tail = arena.joinChain(object.lastFragment, object.firstSegment);
    long storedLength = object.logLength;
    for (byte[] segment : tail) {
      storedLength -= segment.length;
    }
    return new ObjectLogs.PartialImage(object.toHeader(), object.firstSegment, storedLength, tail);
  }

  private boolean continueCapture() {
    if (capture != null && !capture.copyNextObjects(generation - 1)) {
      capture = null;
    }
    return capture != null;
  }

  Checkpoint captureCheckpoint() {
    while (capture != null) {
      continueCapture();
    }
    ObjectCapture started = new ObjectCapture(modified, arena, capturedArenaEnd);
    capture = started;
    modified = new ArrayList<>(modified.size());
    int capturedGeneration = generation++;
    long arenaEnd = arena.getEnd();
    capturedArenaEnd = arenaEnd;
    return new Checkpoint() {
      @Override
      public boolean continueCapture() {
        return started.equals(capture) && ObjectTable.this.continueCapture();
      }

      @Override
      public void writeTo(StorageWriter writer) {
        started.writeTo(writer);
      }

      @Override
      public void complete(StorageView newView) {
        replaceView(newView);
        completedGeneration = capturedGeneration;
        arena.discardBefore(arenaEnd);

        started.getEvictable().forEach(ObjectTable.this::evictIfUnused);
      }
    };
  }
}
