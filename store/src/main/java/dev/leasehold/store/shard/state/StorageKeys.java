package dev.leasehold.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The layout of a shard's keys. Numbers are big-endian, and a zero byte ends an object ID that a
 * number follows.
 */
public final class StorageKeys {
  /** One key: {@link ShardMetadata}. */
  public static final byte METADATA = 'M';

  /** Object ID: {@link StoredObject.Row}. */
  public static final byte HEADER = 'H';

  /** Object ID, segment number: bytes of the object log. */
  public static final byte SEGMENT = 'L';

  /** Object ID: empty. Lists the objects that are loaded at start-up. */
  static final byte RESIDENT = 'R';

  /** Wake time, object ID: empty. Lists the timers of all other objects. */
  public static final byte TIMER = 'T';

  /** Index ID, an entry of {@link dev.leasehold.protocol.index.IndexKey}: empty. */
  public static final byte INDEX = 'X';

  /** Timestamp of the call ID, {@link CallIdentity}: {@link CallTable.SavedCall}. */
  public static final byte CALL = 'C';

  /** Object ID, version: the dead letter. */
  public static final byte DEAD_LETTER = 'D';

  /** Nothing, or a page number: {@link RecentMessagePages}. */
  static final byte RECENT_MESSAGES = 'J';

  /** Message ID: the {@link MessageRow} of one of {@link StoredMessages}. */
  static final byte MESSAGE = 'I';

  /** Object ID, position with the top bit set for a request: the {@link #MESSAGE} key. */
  static final byte QUEUE = 'Q';

  /** ID of the first message of a send: the content that its messages share. */
  static final byte CONTENT = 'P';

  /** The same ID: the number of stored messages with that content. */
  static final byte REFERENCE_COUNT = 'N';

  /** Target shard (1 byte), first sequence number: a chunk of an {@link Outbox}. */
  static final byte OUTBOX = 'O';

  /**
   * One key, only while the shard is being upgraded; it belongs to the {@code migration} package.
   */
  public static final byte UPGRADE = 'U';

  public static final byte[] EMPTY = {};

  private StorageKeys() {}

  public static byte[] getFirstKey(byte prefix) {
    return new byte[] {prefix};
  }

  public static byte[] getEndKey(byte prefix) {
    return new byte[] {(byte) (prefix + 1)};
  }

  /** Returns the smallest key above {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  public static byte[] encodeObjectKey(byte prefix, String objectId) {
    byte[] id = objectId.getBytes(UTF_8);
    return ByteBuffer.allocate(1 + id.length).put(prefix).put(id).array();
  }

  public static String decodeObjectKey(byte[] key) {
    return new String(key, 1, key.length - 1, UTF_8);
  }

  static byte[] encodeNumberedKey(byte prefix, String objectId, long number) {
    byte[] id = objectId.getBytes(UTF_8);
    return ByteBuffer.allocate(2 + id.length + Long.BYTES)
        .put(prefix)
        .put(id)
        .put((byte) 0)
        .putLong(number)
        .array();
  }

  public static String decodeNumberedKeyId(byte[] key) {
    return new String(key, 1, key.length - 2 - Long.BYTES, UTF_8);
  }

  static long decodeNumberedKeyNumber(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  public static byte[] encodeTimedKey(byte prefix, long timeMillis, byte[] suffix) {
    return ByteBuffer.allocate(1 + Long.BYTES + suffix.length)
        .put(prefix)
        .putLong(timeMillis)
        .put(suffix)
        .array();
  }

  public static long decodeTimedKeyTime(byte[] key) {
    return ByteBuffer.wrap(key).getLong(1);
  }

  public static String decodeTimedKeyId(byte[] key) {
    return new String(decodeTimedKeySuffix(key), UTF_8);
  }

  static byte[] decodeTimedKeySuffix(byte[] key) {
    return Arrays.copyOfRange(key, 1 + Long.BYTES, key.length);
  }
}
