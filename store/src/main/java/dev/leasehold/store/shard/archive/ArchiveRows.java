package dev.leasehold.store.shard.archive;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.shard.ShardResponse.EntryPage;
import dev.leasehold.protocol.shard.ShardResponse.StorageEntry;
import dev.leasehold.store.shard.state.StorageKeys;
import dev.leasehold.store.shard.state.StoredObject;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * The form in which a shard's rows travel to an archive, and stay there.
 *
 * <p>A row keeps its storage key. Its value is empty for a deletion, and otherwise the stored value
 * after one marker byte. Objects differ, because each replica divides a log into segments at its
 * own checkpoints. A header row has no segment numbers, and is directly followed by <i>segment
 * rows</i> with the end of the log. What they lack of the header's {@code logLength} is the end of
 * the log in the previous cut.
 */
public final class ArchiveRows {
  public static final byte[] DELETION = {};

  private static final byte VALUE_MARKER = 1;
  private static final int SEGMENT_SUFFIX_BYTES = 1 + Long.BYTES;
  private static final int COMPRESSION_LEVEL = 1;
  private static final Codec<EntryPage> PAGE_CODEC = Codec.of(EntryPage.class);
  private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

  private ArchiveRows() {}

  public static byte[] encodeValue(byte[] storedValue) {
    return ByteBuffer.allocate(1 + storedValue.length).put(VALUE_MARKER).put(storedValue).array();
  }

  public static byte[] decodeValue(byte[] value) {
    return Arrays.copyOfRange(value, 1, value.length);
  }

  static byte[] encodeHeader(StoredObject.Row row) {
    return encodeValue(encodeWithSegments(row, 0, 0));
  }

  public static StoredObject.Row decodeHeader(byte[] value) {
    return StoredObject.Row.CODEC.decode(decodeValue(value));
  }

  /** Returns whether {@code key}, which is not that of a segment row, is that of a header. */
  public static boolean isHeaderKey(byte[] key) {
    return key[0] == StorageKeys.HEADER;
  }

  /** No object ID contains a zero byte. */
  public static boolean isSegmentKey(byte[] key) {
    return key.length > SEGMENT_SUFFIX_BYTES
        && key[0] == StorageKeys.HEADER
        && key[key.length - SEGMENT_SUFFIX_BYTES] == 0;
  }

  public static byte[] encodeSegmentKey(byte[] headerKey, long number) {
    return ByteBuffer.allocate(headerKey.length + SEGMENT_SUFFIX_BYTES)
        .put(headerKey)
        .put((byte) 0)
        .putLong(number)
        .array();
  }

  /** Returns the key under which a shard stores a segment. */
  static byte[] encodeStoredSegmentKey(byte[] headerKey, long number) {
    byte[] key = encodeSegmentKey(headerKey, number);
    key[0] = StorageKeys.SEGMENT;
    return key;
  }

  /** Takes the key of a segment row or of a stored segment. */
  static byte[] getHeaderKey(byte[] segmentKey) {
    byte[] key = Arrays.copyOf(segmentKey, segmentKey.length - SEGMENT_SUFFIX_BYTES);
    key[0] = StorageKeys.HEADER;
    return key;
  }

  static long getSegmentNumber(byte[] segmentKey) {
    return ByteBuffer.wrap(segmentKey).getLong(segmentKey.length - Long.BYTES);
  }

  /** Returns whether {@code key} is that of a saved call whose ID expires. */
  static boolean isTimedCallKey(byte[] key) {
    return key.length > Long.BYTES
        && key[0] == StorageKeys.CALL
        && StorageKeys.decodeTimedKeyTime(key) != CallIds.PERMANENT;
  }

  /** Expired calls get no deletions: whoever reads a shard's rows leaves them out. */
  public static boolean isExpiredCall(byte[] key, long callExpiryMillis) {
    return isTimedCallKey(key) && StorageKeys.decodeTimedKeyTime(key) < callExpiryMillis;
  }

  /** A header's covers the log too, because each record raises the version. */
  public static long computeFingerprint(byte[] value) {
    return HASH.hash(value, 0, value.length, 0);
  }

  /** Passes the storage entries of an object with the whole {@code log} to {@code output}. */
  public static void writeStoredObject(
      byte[] headerKey, byte[] value, List<byte[]> log, BiConsumer<byte[], byte[]> output) {
    StoredObject.Row row = decodeHeader(value);
    int snapshotSegment = 0;
    for (long offset = 0; offset < row.lengthBeforeSnapshot() && snapshotSegment < log.size(); ) {
      offset += log.get(snapshotSegment++).length;
    }
    output.accept(headerKey, encodeWithSegments(row, log.size(), snapshotSegment));
    for (int number = 0; number < log.size(); number++) {
      output.accept(encodeStoredSegmentKey(headerKey, number), log.get(number));
    }
  }

  private static byte[] encodeWithSegments(
      StoredObject.Row row, long endSegment, long snapshotSegment) {
    return StoredObject.Row.CODEC.encode(
        new StoredObject.Row(
            row.header(),
            row.registrationId(),
            /* firstSegment= */ 0,
            endSegment,
            snapshotSegment,
            row.logLength(),
            row.lengthBeforeSnapshot(),
            row.groupKey(),
            row.indexKeys()));
  }

  static byte[] encodeRows(List<StorageEntry> rows) {
    return compressBytes(PAGE_CODEC.encode(new EntryPage(rows)));
  }

  public static List<StorageEntry> decodeRows(byte[] bytes) {
    return PAGE_CODEC.decode(decompressBytes(bytes)).entries();
  }

  static byte[] compressBytes(byte[] bytes) {
    return Zstd.compress(bytes, COMPRESSION_LEVEL);
  }

  static byte[] decompressBytes(byte[] bytes) {
    try {
      return Zstd.decompress(bytes);
    } catch (ZstdException error) {
      throw new DecodingException("Invalid compressed data: " + error.getMessage(), error);
    }
  }
}
