package dev.leasehold.script.state;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the recorded step has read of one node, as it was when the step began. A write reads its
 * entry first, so the first value of an entry is the original.
 */
final class NodeReads extends ReadObserver {
  /** A byte array is recorded in blocks of this length. */
  static final int BLOCK_BYTES = 64;

  final Node node;
  private final ReadRecorder recorder;

  /** By slot, index, key or block number. Null for a key that a sorted map lacked. */
  Map<Object, @Nullable Object> values = Map.of();

  /** For an object, the number of slots. */
  int size;

  @Nullable KeyTable keys;
  private boolean isAccessed;
  private boolean hasAllEntries;

  /** What {@link #recordedHandlerId} last recorded, or null if the node has changed since. */
  private @Nullable Set<Object> recordedPositions;

  private long recordedHandlerId;
  private boolean isChanged;

  // The unread original elements of an array are within windowLength from the index windowStart,
  // which had the index windowOrigin when the step began.
  private int windowStart;
  private int windowOrigin;
  private int windowLength;

  NodeReads(Node node, ReadRecorder recorder) {
    this.node = node;
    this.recorder = recorder;
  }

  /** Records the size and, if they are shared, the keys. Returns false between recorded steps. */
  @Override
  boolean recordAccess() {
    if (recorder.isRecording() && !isAccessed) {
      isAccessed = true;
      recorder.addAccess(this);
      values = new TreeMap<>();
      size = node.getPositionCount();
      keys = node instanceof ObjectNode object ? object.peekKeys() : null;
      resetWindow();
      if (isChanged) {
        isChanged = false;
        recordedPositions = null;
      }
    }
    return isAccessed;
  }

  @Override
  void recordChange() {
    recordAccess();
    isChanged = true;
  }

  @Override
  void recordEntry(Object position, @Nullable Object value) {
    if (recordAccess() && !values.containsKey(position)) {
      values.put(position, value);
      if (value instanceof Node child) {
        recorder.trackNode(child);
      }
    }
  }

  @Override
  void recordAllEntries() {
    if (!hasAllEntries) {
      hasAllEntries = true;
      node.visitEntries((_, _, value) -> value);
    }
  }

  @Override
  void recordSlot(int slot, @Nullable Object value) {
    if (recordAccess() && slot < size) {
      recordEntry(slot, value);
    }
  }

  @Override
  void recordElement(int index, @Nullable Object value) {
    if (recordAccess() && index >= windowStart && index < windowStart + windowLength) {
      recordEntry(windowOrigin + index - windowStart, value);
    }
  }

  @Override
  void recordBytes(byte[] bytes, int offset, int count) {
    for (int block = offset / BLOCK_BYTES; block * BLOCK_BYTES < offset + count; block++) {
      if (recordAccess() && !values.containsKey(block)) {
        int start = block * BLOCK_BYTES;
        values.put(block, Arrays.copyOfRange(bytes, start, Math.min(start + BLOCK_BYTES, size)));
      }
    }
  }

  @Override
  void recordPath(String foundPath) {
    if (recordAccess()) {
      path = foundPath;
    }
  }

  @Override
  void recordSplice(int index, int removedCount, int insertedCount) {
    if (!recordAccess()) {
      return;
    }
    int end = index + removedCount;
    if (index <= windowStart) {
      int overlap = Math.clamp(end - windowStart, 0, windowLength);
      windowOrigin += overlap;
      windowLength -= overlap;
      windowStart = Math.max(index, windowStart - removedCount) + insertedCount;
      return;
    }
    // The window cannot have a gap, so the elements behind the splice count as read.
    for (int later = end; later < windowStart + windowLength; later++) {
      ((ArrayNode) node).get(later);
    }
    windowLength = Math.min(windowLength, index - windowStart);
  }

  @Override
  void resetWindow() {
    windowStart = 0;
    windowOrigin = 0;
    windowLength = size;
  }

  /** Returns false if the replay of {@code handlerId} already has all that its step has read. */
  boolean needsRecord(long handlerId) {
    return path != null
        || recordedHandlerId != handlerId
        || recordedPositions == null
        || !recordedPositions.containsAll(values.keySet());
  }

  void markRecorded(long handlerId) {
    recordedHandlerId = handlerId;
    recordedPositions = values.keySet();
  }

  void endStep() {
    isAccessed = false;
    hasAllEntries = false;
    values = Map.of();
    path = null;
  }
}
