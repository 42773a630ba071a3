package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.entity.LogEntry;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The tail of the log. JRaft drops an entry from memory once it is applied, and then reads it whole
 * from storage whenever it needs its term, several times per commit. Thread-safe.
 */
final class RecentEntryCache {
  private static final long MAX_BYTES = 1 << 20;

  private final Long2ObjectLinkedOpenHashMap<LogEntry> entries =
      new Long2ObjectLinkedOpenHashMap<>();
  private long byteCount;

  /** Adds the log's new last entry, which stays cached whatever its size. */
  synchronized void addEntry(LogEntry entry) {
    byteCount += entry.estimatedSize();
    while (byteCount > MAX_BYTES && !entries.isEmpty()) {
      byteCount -= entries.removeFirst().estimatedSize();
    }
    entries.put(entry.getId().getIndex(), entry);
  }

  synchronized @Nullable LogEntry findEntry(long index) {
    return entries.get(index);
  }

  synchronized void clear() {
    entries.clear();
    byteCount = 0;
  }
}
