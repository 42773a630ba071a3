package dev.leasehold.store.shard.archive;

import dev.leasehold.protocol.shard.ShardRequest.ArchiveBase;
import dev.leasehold.store.group.Checkpoint;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.group.StorageWriter;
import dev.leasehold.store.shard.state.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a leader's checkpoints have written since the last cuts of each archive. It exists
 * in one term's memory only, and without an archive it costs nothing.
 *
 * <p>A stored segment counts as its header's key, whose number is the lowest segment written. The
 * calls of 256 ms count as one <i>bucket</i>, which is their common prefix.
 */
public final class KeyJournal {
  static final long NO_SEGMENT = Long.MAX_VALUE;
  static final int BUCKET_KEY_BYTES = Long.BYTES;

  private static final long IDLE_TIMEOUT_NANOS = 900_000_000_000L;
  private static final int HEAP_DIVISOR = 32;
  private static final int MAX_INTERVAL_COUNT = 8;

  /** Few enough that they are packed before the collector promotes them. */
  private static final int MIN_UNPACKED_KEY_COUNT = 1 << 15;

  private final long maxBytes;
  private final List<Interval> intervals = new ArrayList<>();

  /** The checkpoints that follow one cut. */
  public static final class Interval {
    private final long archiveId;
    private final long cutId;
    private long lastUseNanos;

    /** The checkpoints' thread replaces it. */
    private volatile @Nullable KeyList keys = new KeyList();

    private Interval(long archiveId, long cutId, long nowNanos) {
      this.archiveId = archiveId;
      this.cutId = cutId;
      lastUseNanos = nowNanos;
    }

    /** Returns the keys of all checkpoints written so far, or null if they are not known. */
    public @Nullable KeyList getKeys() {
      return keys;
    }
  }

  public KeyJournal(long heapBytes) {
    maxBytes = heapBytes / HEAP_DIVISOR;
  }

  /**
   * Call this right after the capture of {@code cutId}. Returns the interval since the archive's
   * previous cut, or null if this leader did not capture that cut.
   */
  public @Nullable Interval startInterval(ArchiveBase base, long cutId, long nowNanos) {
    intervals.removeIf(
        interval -> interval.archiveId == base.archiveId() && interval.cutId != base.cutId());
    Interval previous =
        intervals.stream()
            .filter(interval -> interval.archiveId == base.archiveId())
            .findAny()
            .orElse(null);
    if (previous != null) {
      previous.lastUseNanos = nowNanos;
    }
    if (intervals.size() < MAX_INTERVAL_COUNT) {
      intervals.add(new Interval(base.archiveId(), cutId, nowNanos));
    }
    return previous;
  }

  /** Returns {@code checkpoint}, changed so that it adds its keys to the open intervals. */
  public Checkpoint observeCheckpoint(Checkpoint checkpoint, long nowNanos) {
    intervals.removeIf(
        interval -> interval.keys == null || nowNanos - interval.lastUseNanos > IDLE_TIMEOUT_NANOS);
    if (intervals.isEmpty()) {
      return checkpoint;
    }
    List<Interval> observers = List.copyOf(intervals);
    return new Checkpoint() {
      @Override
      public boolean continueCapture() {
        return checkpoint.continueCapture();
      }

      @Override
      public void writeTo(StorageWriter writer) {
        KeyRecorder recorder = new KeyRecorder(writer);
        checkpoint.writeTo(recorder);
        recorder.packKeys();
        observers.forEach(interval -> interval.keys = mergeKeys(interval.keys, recorder.packed));
      }

      @Override
      public void complete(StorageView view) {
        checkpoint.complete(view);
      }
    };
  }

  private @Nullable KeyList mergeKeys(@Nullable KeyList first, @Nullable KeyList second) {
    KeyList merged = first == null || second == null ? null : first.mergeKeys(second);
    return merged == null || merged.countBytes() > maxBytes ? null : merged;
  }

  private final class KeyRecorder implements StorageWriter {
    private final StorageWriter target;
    private final Map<byte[], Long> unpacked = new TreeMap<>(Arrays::compareUnsigned);
    private @Nullable KeyList packed = new KeyList();

    KeyRecorder(StorageWriter target) {
      this.target = target;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return target.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      target.put(key, value);
      if (key[0] == StorageKeys.SEGMENT) {
        recordKey(ArchiveRows.getHeaderKey(key), ArchiveRows.getSegmentNumber(key));
      } else {
        recordKey(
            ArchiveRows.isTimedCallKey(key) ? Arrays.copyOf(key, BUCKET_KEY_BYTES) : key,
            NO_SEGMENT);
      }
    }

    @Override
    public void delete(byte[] key) {
      target.delete(key);
      if (key[0] != StorageKeys.SEGMENT) {
        recordKey(key, NO_SEGMENT);
      }
    }

    @Override
    public void deleteRange(byte[] fromKey, byte[] toKey) {
      target.deleteRange(fromKey, toKey);
      boolean deletesExpiredCalls =
          Arrays.equals(fromKey, StorageKeys.getFirstKey(StorageKeys.CALL))
              && ArchiveRows.isTimedCallKey(toKey);
      if (!deletesExpiredCalls) {
        packed = null;
      }
    }

    private void recordKey(byte[] key, long segmentNumber) {
      if (packed != null) {
        unpacked.merge(key, segmentNumber, Math::min);
        if (unpacked.size() >= Math.max(MIN_UNPACKED_KEY_COUNT, packed.size() / 8)) {
          packKeys();
        }
      }
    }

    void packKeys() {
      KeyList keys = new KeyList();
      unpacked.forEach(keys::addKey);
      unpacked.clear();
      packed = mergeKeys(packed, keys);
    }
  }
}
