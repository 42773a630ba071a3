package dev.leasehold.store.shard.archive;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectHeader;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.shard.state.ShardMetadata;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one page of the {@link ArchiveRows} in which a cut differs from an archive. */
public final class ChangeReader {
  private static final byte[] FIRST_KEY = {1};
  private static final byte[] END_KEY = {(byte) 0xFF};

  /** Bounds the time of a page whose rows are unchanged or very small. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  private final StorageView view;
  private final ShardMap shardMap;
  private final int shardId;
  private final long callExpiryMillis;
  private final List<ShardResponse.StorageEntry> rows = new ArrayList<>();
  private long remainingBytes;

  /** All keys up to this one have been examined. */
  private byte[] lastKey;

  private KeyList keys = new KeyList();
  private int keyIndex;

  /** {@code metadata} is that of {@code view}. */
  public ChangeReader(
      StorageView view, ShardMetadata metadata, int shardId, byte[] afterKey, int pageBytes) {
    this.view = view;
    this.shardId = shardId;
    shardMap = metadata.shardMap();
    callExpiryMillis = metadata.calls().getExpiryMillis();
    lastKey = afterKey;
    remainingBytes = pageBytes;
  }

  /** Reads the rows that {@code changedKeys} of a {@link KeyJournal} names. */
  public ShardResponse readChangedRows(KeyList changedKeys) {
    keys = changedKeys;
    continueObject();
    keyIndex = keys.findCeiling(getFromKey());
    if (ArchiveRows.isTimedCallKey(lastKey)) {
      byte[] bucket = Arrays.copyOf(lastKey, KeyJournal.BUCKET_KEY_BYTES);
      int bucketIndex = keys.findCeiling(bucket);
      if (bucketIndex < keys.size() && keys.compareKey(bucketIndex, bucket) == 0) {
        readBucket(bucket);
      }
    }
    while (keyIndex < keys.size() && hasSpace()) {
      long firstNewSegment = keys.getNumber(keyIndex);
      byte[] key = keys.getKey(keyIndex++);
      if (key[0] == StorageKeys.CALL && key.length == KeyJournal.BUCKET_KEY_BYTES) {
        readBucket(key);
      } else {
        addRow(key, view.get(key), firstNewSegment, null);
      }
    }
    return createPage(/* isLast= */ hasSpace());
  }

  /** Reads the rows that differ from {@code archived}. It reads no log of an unchanged object. */
  public ShardResponse readDifferingRows(ShardRequest.ArchivedKeys archived) {
    try {
      keys = KeyList.decode(archived.fingerprints());
    } catch (DecodingException | IllegalArgumentException error) {
      return new ShardResponse.Failure(
          ErrorCode.INVALID_REQUEST, "invalid fingerprints: " + error.getMessage());
    }
    continueObject();
    keyIndex = keys.findCeiling(getFromKey());
    boolean isLast = archived.isLast() || keys.size() == 0;
    byte[] toKey = isLast ? END_KEY : StorageKeys.getSuccessor(keys.getKey(keys.size() - 1));
    byte[] firstSegmentKey = StorageKeys.getFirstKey(StorageKeys.SEGMENT);
    compareRange(getFromKey(), selectLower(toKey, firstSegmentKey), /* hasFingerprints= */ true);
    compareRange(StorageKeys.getEndKey(StorageKeys.SEGMENT), toKey, /* hasFingerprints= */ true);
    return createPage(isLast && hasSpace());
  }

  private void readBucket(byte[] bucket) {
    byte[] nextBucket =
        ByteBuffer.allocate(bucket.length).putLong(ByteBuffer.wrap(bucket).getLong() + 1).array();
    compareRange(bucket, nextBucket, /* hasFingerprints= */ false);
  }

  /** Adds the stored rows of a range, and a deletion for each of {@link #keys} that it lacks. */
  private void compareRange(byte[] startKey, byte[] toKey, boolean hasFingerprints) {
    byte[] fromKey = Arrays.compareUnsigned(startKey, getFromKey()) > 0 ? startKey : getFromKey();
    if (hasSpace() && Arrays.compareUnsigned(fromKey, toKey) < 0) {
      view.scan(
          fromKey,
          toKey,
          (key, value) -> {
            addDeletionsBefore(key);
            if (hasSpace()) {
              boolean isListed = keyIndex < keys.size() && keys.compareKey(keyIndex, key) == 0;
              Long fingerprint = isListed && hasFingerprints ? keys.getNumber(keyIndex) : null;
              keyIndex += isListed ? 1 : 0;
              addRow(key, value, /* firstNewSegment= */ 0, fingerprint);
            }
            return hasSpace();
          });
    }
    addDeletionsBefore(toKey);
  }

  private void addDeletionsBefore(byte[] endKey) {
    while (hasSpace() && keyIndex < keys.size() && keys.compareKey(keyIndex, endKey) < 0) {
      addRow(keys.getKey(keyIndex++), null, 0, null);
    }
  }

  private void addRow(
      byte[] key, byte @Nullable [] stored, long firstNewSegment, @Nullable Long fingerprint) {
    lastKey = key;
    remainingBytes -= ROW_OVERHEAD_BYTES;
    if (ArchiveRows.isExpiredCall(key, callExpiryMillis)) {
      return;
    }
    if (stored == null) {
      appendRow(key, ArchiveRows.DELETION);
      return;
    }
    StoredObject.Row row =
        ArchiveRows.isHeaderKey(key) ? StoredObject.Row.CODEC.decode(stored) : null;
    byte[] value = row == null ? ArchiveRows.encodeValue(stored) : ArchiveRows.encodeHeader(row);
    if (fingerprint == null
        || fingerprint != ArchiveRows.computeFingerprint(value)
        || (row != null && isProvisional(row.header()))) {
      appendRow(key, value);
      if (row != null) {
        addSegments(key, Math.max(firstNewSegment, row.firstSegment()), row.endSegment());
      }
    }
  }

  /** Returns whether an import or a range move may replace the log without a new version. */
  private boolean isProvisional(ObjectHeader header) {
    return (header.flags() & ObjectFlags.IMPORT_RESERVED) != 0
        || shardMap.getShardId(header.objectId()) != shardId;
  }

  /** Adds the rest of the log in which the previous page ended. */
  private void continueObject() {
    if (ArchiveRows.isSegmentKey(lastKey)) {
      byte[] headerKey = ArchiveRows.getHeaderKey(lastKey);
      byte[] stored = view.get(headerKey);
      if (stored != null) {
        StoredObject.Row row = StoredObject.Row.CODEC.decode(stored);
        long next = Math.max(row.firstSegment(), ArchiveRows.getSegmentNumber(lastKey) + 1);
        addSegments(headerKey, next, row.endSegment());
      }
    }
  }

  /** Adds the first one even to a full page, so that {@link #continueObject} finds the others. */
  private void addSegments(byte[] headerKey, long firstSegment, long endSegment) {
    for (long number = firstSegment;
        number < endSegment && (number == firstSegment || hasSpace());
        number++) {
      lastKey = ArchiveRows.encodeSegmentKey(headerKey, number);
      appendRow(
          lastKey,
          requireNonNull(
              view.get(ArchiveRows.encodeStoredSegmentKey(headerKey, number)),
              "A header names a segment that is not stored"));
    }
  }

  private void appendRow(byte[] key, byte[] value) {
    rows.add(new ShardResponse.StorageEntry(key, value));
    remainingBytes -= key.length + value.length;
  }

  private boolean hasSpace() {
    return remainingBytes > 0;
  }

  private byte[] getFromKey() {
    return lastKey.length == 0 ? FIRST_KEY : StorageKeys.getSuccessor(lastKey);
  }

  private static byte[] selectLower(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) < 0 ? first : second;
  }

  private ShardResponse createPage(boolean isLast) {
    return new ShardResponse.ChangePage(
        ArchiveRows.encodeRows(rows), lastKey, isLast, callExpiryMillis);
  }
}
