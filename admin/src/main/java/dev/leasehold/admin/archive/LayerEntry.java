package dev.leasehold.admin.archive;

import dev.leasehold.store.shard.archive.ArchiveRows;
import dev.leasehold.store.storage.CorruptDataException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One of the {@link ArchiveRows}, and for a header the values of its segment rows. */
record LayerEntry(byte[] key, byte[] value, List<byte[]> segments) {
  boolean isDeletion() {
    return value.length == 0;
  }

  /** Returns the length of the beginning of the log, which only older layers have. */
  long countInheritedBytes() {
    if (isDeletion() || !ArchiveRows.isHeaderKey(key)) {
      return 0;
    }
    long byteCount = ArchiveRows.decodeHeader(value).logLength();
    for (byte[] segment : segments) {
      byteCount -= segment.length;
    }
    return byteCount;
  }

  /** Returns this entry with the segments that it inherits from the next {@code older} one. */
  LayerEntry inheritSegments(LayerEntry older) throws CorruptDataException {
    long remainingBytes = countInheritedBytes();
    int firstIndex = older.segments.size();
    while (remainingBytes > 0 && firstIndex > 0) {
      remainingBytes -= older.segments.get(--firstIndex).length;
    }
    // A log is cut only where a snapshot begins, and there every replica ends a segment.
    if (remainingBytes < 0 || remainingBytes > older.countInheritedBytes()) {
      throw createInconsistency();
    }
    List<byte[]> joined =
        new ArrayList<>(older.segments.subList(firstIndex, older.segments.size()));
    joined.addAll(segments);
    return new LayerEntry(key, value, joined);
  }

  /**
   * Takes the result of all layers. Returns null for a deletion, and throws if a part is absent.
   */
  @Nullable LayerEntry requireComplete() throws CorruptDataException {
    if (countInheritedBytes() != 0) {
      throw createInconsistency();
    }
    return isDeletion() ? null : this;
  }

  private CorruptDataException createInconsistency() {
    return new CorruptDataException(
        "the archive's layers do not add up to the log of "
            + new String(key, 1, key.length - 1, StandardCharsets.UTF_8));
  }
}
