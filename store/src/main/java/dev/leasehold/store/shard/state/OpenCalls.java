package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.store.group.Prefetch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that are running, or that the leader has admitted: a hash table with chaining. None of
 * them is finished. Unlike a library's map, it lets a caller prefetch an entry.
 */
public final class OpenCalls {
  private static final int BUCKETS_PER_CALL = 4;

  private @Nullable Entry[] buckets = new Entry[16];
  private int size;

  /** One open call. */
  public static final class Entry {
    final StoredCallKey key;
    private final int hash;
    private final byte[] keyBytes;
    private @Nullable Entry next;
    private boolean isOpen = true;
    boolean isRunning;
    long digest;

    /** Not replicated: the leader's state of the call, which saves it a second lookup. */
    public @Nullable Object attachment;

    private Entry(StoredCallKey key) {
      this.key = key;
      hash = key.hashCode();
      keyBytes = key.bytes;
    }
  }

  public @Nullable Entry findEntry(StoredCallKey key) {
    Entry entry = getFirst(key);
    while (entry != null
        && (entry.hash != key.hashCode() || !Arrays.equals(entry.keyBytes, key.bytes))) {
      entry = entry.next;
    }
    return entry;
  }

  /** Returns the entry of a call that is known not to be finished. */
  public Entry openEntry(StoredCallKey key) {
    Entry entry = findEntry(key);
    if (entry == null) {
      if (++size * BUCKETS_PER_CALL > buckets.length) {
        List<Entry> entries = listEntries();
        buckets = new Entry[2 * buckets.length];
        entries.forEach(this::linkEntry);
      }
      entry = new Entry(key);
      linkEntry(entry);
    }
    return entry;
  }

  /** Removes the attachment, and with it a call that is not running. */
  public void detachEntry(Entry entry) {
    entry.attachment = null;
    if (entry.isOpen && !entry.isRunning) {
      closeEntry(entry);
    }
  }

  public void detachEntries() {
    listEntries().forEach(this::detachEntry);
  }

  void closeEntry(Entry entry) {
    entry.isOpen = false;
    size--;
    int bucket = entry.hash & (buckets.length - 1);
    Entry previous = requireNonNull(buckets[bucket]);
    if (previous.equals(entry)) {
      buckets[bucket] = entry.next;
    } else {
      while (!entry.equals(previous.next)) {
        previous = requireNonNull(previous.next);
      }
      previous.next = entry.next;
    }
    entry.next = null;
  }

  List<Entry> listEntries() {
    List<Entry> entries = new ArrayList<>(size);
    for (Entry first : buckets) {
      for (Entry entry = first; entry != null; entry = entry.next) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /**
   * See {@link Prefetch}. Stage 0 loads the likely entry of {@code key}, and stage 1 its content.
   */
  long prefetchEntry(StoredCallKey key, int stage) {
    Entry entry = getFirst(key);
    if (entry == null) {
      return 0;
    }
    return stage == 0
        ? entry.hash
        : (long) entry.keyBytes[entry.keyBytes.length - 1]
            + key.bytes[key.bytes.length - 1]
            + Prefetch.loadObject(entry.attachment);
  }

  private @Nullable Entry getFirst(StoredCallKey key) {
    return buckets[key.hashCode() & (buckets.length - 1)];
  }

  private void linkEntry(Entry entry) {
    int bucket = entry.hash & (buckets.length - 1);
    entry.next = buckets[bucket];
    buckets[bucket] = entry;
  }
}
