package dev.leasehold.script.state;

import org.jspecify.annotations.Nullable;

/** Each accessor of a tracked node reports to its observer. */
abstract sealed class ReadObserver permits NodeReads, StateReads.NodeKeys {
  /** The result of {@link Node#findPath}, if it is known. */
  @Nullable String path;

  /** Records a read of the node's keys or size. Returns false between recorded steps. */
  abstract boolean recordAccess();

  abstract void recordSlot(int slot, @Nullable Object value);

  abstract void recordElement(int index, @Nullable Object value);

  /** {@code value} is null for a key that a sorted map lacks. */
  abstract void recordEntry(Object position, @Nullable Object value);

  /** Follows {@link #recordAccess} when the keys of a large object are listed. */
  void recordAllEntries() {}

  void recordBytes(byte[] bytes, int offset, int count) {
    recordAccess();
  }

  void recordPath(String foundPath) {
    recordAccess();
  }

  /** Must precede each change of the node, also by other steps. */
  void recordChange() {
    recordAccess();
  }

  /** Must precede the replacement of {@code removedCount} elements of an array. */
  void recordSplice(int index, int removedCount, int insertedCount) {
    recordAccess();
  }

  /** Declares that an array has its original elements. */
  void resetWindow() {}
}
