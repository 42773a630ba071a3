package dev.leasehold.store.shard.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A follower's copy of the saved segments of its resident objects. In storage, the segments of one
 * log are in the files of several checkpoints, so a failover would read and decompress a block for
 * each. See journal/decisions/execution/failover-cost.md.
 *
 * <p>Each checkpoint's writer copies the logs into new pages, which leaves no garbage between them.
 * A segment's number is not reused while its {@link StoredObject} is in memory, so an entry can be
 * incomplete but never wrong. Thread-safe.
 */
public final class SavedLogCache {
  /** A larger log has few reads per byte. */
  private static final int MAX_LOG_BYTES = 64 << 10;

  // Pages grow from the first size to the second, at which the collector does not copy them. Both
  // leave room for the array's header.
  private static final int MIN_PAGE_BYTES = (128 << 10) - 64;
  private static final int MAX_PAGE_BYTES = (8 << 20) - 64;

  /** Limits the time that a checkpoint spends on logs that were saved before they were cached. */
  private static final int MAX_STORAGE_READS_PER_UPDATE = 65_536;

  /** The number of the first segment, and the count. Each segment follows its length. */
  private static final int ENTRY_HEADER_BYTES = Long.BYTES + Integer.BYTES;

  private final SharedView storage;
  private volatile Contents contents = new Contents(0);
  private volatile long maxBytes;

  /** Immutable once it is published. */
  private static final class Contents {
    // By handle. A position is the page's index, and the offset in the lower half.
    final @Nullable StoredObject[] objects;
    final long[] positions;

    final List<ByteBuffer> pages = new ArrayList<>();
    long byteCount;

    Contents(int endHandle) {
      objects = new StoredObject[endHandle];
      positions = new long[endHandle];
    }

    /** Returns the entry of {@code object}, followed by other data, or null. */
    @Nullable ByteBuffer findEntry(int handle, StoredObject object) {
      return handle < 0 || handle >= objects.length || !object.equals(objects[handle])
          ? null
          : pages
              .get((int) (positions[handle] >> Integer.SIZE))
              .duplicate()
              .position((int) positions[handle]);
    }
  }

  SavedLogCache(SharedView storage) {
    this.storage = storage;
  }

  /** Sets the limit for the following checkpoints. 0 also empties the cache. */
  public void setMaxBytes(long newMaxBytes) {
    maxBytes = newMaxBytes;
    if (newMaxBytes == 0) {
      contents = new Contents(0);
    }
  }

  /** Returns the heap that the pages take. An update takes as much again while it runs. */
  public long getByteCount() {
    return contents.byteCount;
  }

  /**
   * Returns {@code image}, which is of {@code object}, with its whole log in memory. Returns it
   * unchanged if a stored segment is not cached.
   */
  public ObjectLogs.PartialImage completeImage(StoredObject object, ObjectLogs.PartialImage image) {
    ByteBuffer entry = image.storedLength() == 0 ? null : contents.findEntry(object.handle, object);
    if (entry == null) {
      return image;
    }
    List<byte[]> segments = new ArrayList<>();
    long missingBytes = image.storedLength();
    for (ByteBuffer segment : sliceSegments(entry, image.firstSegment())) {
      if (missingBytes > 0) {
        segments.add(new byte[segment.remaining()]);
        missingBytes -= segment.remaining();
        segment.get(segments.getLast());
      }
    }
    segments.addAll(image.tail());
    return missingBytes != 0
        ? image
        : new ObjectLogs.PartialImage(image.header(), image.firstSegment(), 0, segments);
  }

  /** Returns the segments of {@code entry} from {@code firstSegment} on, if it has that one. */
  private static List<ByteBuffer> sliceSegments(ByteBuffer entry, long firstSegment) {
    long skippedCount = firstSegment - entry.getLong();
    int count = entry.getInt();
    List<ByteBuffer> segments = new ArrayList<>(count + 1);
    for (int index = 0; skippedCount >= 0 && index < count; index++) {
      int length = entry.getInt();
      if (index >= skippedCount) {
        segments.add(entry.slice(entry.position(), length));
      }
      entry.position(entry.position() + length);
    }
    return segments;
  }

  /** Call it on a checkpoint's writer. The checkpoint has no handle from {@code endHandle} on. */
  Update beginUpdate(int endHandle) {
    return new Update(endHandle);
  }

  /** Builds the contents that follow one checkpoint. */
  final class Update {
    private final Contents previous = contents;
    private final long limitBytes = maxBytes;
    private final Contents next;
    private final BitSet changedHandles = new BitSet();
    private ByteBuffer page = ByteBuffer.allocate(0);
    private int storageReadCount;

    private Update(int endHandle) {
      next = new Contents(limitBytes == 0 ? 0 : endHandle);
    }

    /** {@code newSegments} are the last ones of the log that {@code change} describes. */
    void addChange(@Nullable StoredObject object, ObjectChange change, List<byte[]> newSegments) {
      int handle = change.handle();
      changedHandles.set(handle);
      StoredObject.Row row = change.row();
      if (object == null || !change.isResident() || row.logLength() > MAX_LOG_BYTES || isFull()) {
        return;
      }
      ByteBuffer entry = previous.findEntry(handle, object);
      List<ByteBuffer> segments =
          entry == null ? new ArrayList<>() : sliceSegments(entry, row.firstSegment());
      long earlierCount = row.endSegment() - row.firstSegment() - newSegments.size();
      while (segments.size() < earlierCount) {
        byte[] segment = readSegment(change.objectId(), row.firstSegment() + segments.size());
        if (segment == null) {
          return;
        }
        segments.add(ByteBuffer.wrap(segment));
      }
      if (segments.size() == earlierCount) {
        newSegments.forEach(segment -> segments.add(ByteBuffer.wrap(segment)));
        addEntry(handle, object, row.firstSegment(), segments);
      }
    }

    /** Adds the objects that have not changed, and publishes the result. */
    void publishContents() {
      int endHandle = Math.min(previous.objects.length, next.objects.length);
      for (int handle = 0; handle < endHandle && !isFull(); handle++) {
        StoredObject object = previous.objects[handle];
        ByteBuffer entry =
            object == null || changedHandles.get(handle) || object.isEvicted()
                ? null
                : previous.findEntry(handle, object);
        if (object != null && entry != null) {
          long firstSegment = entry.getLong(entry.position());
          addEntry(handle, object, firstSegment, sliceSegments(entry, firstSegment));
        }
      }
      contents = maxBytes == 0 ? new Contents(0) : next;
    }

    private boolean isFull() {
      return next.byteCount - page.remaining() >= limitBytes;
    }

    /** Returns null also if an earlier checkpoint, which has the segment, is not complete. */
    private byte @Nullable [] readSegment(String objectId, long number) {
      SharedView.Value value =
          storageReadCount++ >= MAX_STORAGE_READS_PER_UPDATE
              ? null
              : storage.readAhead(
                  StorageKeys.encodeNumberedKey(StorageKeys.SEGMENT, objectId, number));
      return value == null ? null : value.bytes();
    }

    private void addEntry(
        int handle, StoredObject object, long firstSegment, List<ByteBuffer> segments) {
      int entryBytes = ENTRY_HEADER_BYTES;
      for (ByteBuffer segment : segments) {
        entryBytes += Integer.BYTES + segment.remaining();
      }
      if (page.remaining() < entryBytes) {
        page =
            ByteBuffer.allocate(
                Math.max(entryBytes, Math.clamp(next.byteCount, MIN_PAGE_BYTES, MAX_PAGE_BYTES)));
        next.pages.add(page);
        next.byteCount += page.capacity();
      }
      next.objects[handle] = object;
      next.positions[handle] = ((long) (next.pages.size() - 1) << Integer.SIZE) + page.position();
      page.putLong(firstSegment).putInt(segments.size());
      segments.forEach(segment -> page.putInt(segment.remaining()).put(segment));
    }
  }
}
