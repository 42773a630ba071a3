package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.TurnInput;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The value of a {@link StorageKeys#MESSAGE} key, and the keys of a stored message.
 *
 * @param content empty if it has its own key, which the messages of one send share. Format 2 stored
 *     all content that way
 */
record MessageRow(
    String target,
    boolean isRequest,
    long position,
    int contentIndex,
    int contentLength,
    @Added byte[] content) {
  static final Codec<MessageRow> CODEC = Codec.of(MessageRow.class);

  /** What the deletion of a stored message needs. */
  record Summary(
      String target,
      boolean isRequest,
      long position,
      int contentIndex,
      int contentLength,
      boolean hasContentKey) {
    static Summary summarizeMessage(MessageBatch batch, int index) {
      return new Summary(
          batch.getObjectId(index),
          batch.isRequest(index),
          batch.getPosition(index),
          batch.getContentIndex(index),
          batch.getContentLength(index),
          batch.sharesContent(index));
    }

    /** Returns null for a null {@code value}. */
    static @Nullable Summary decodeRow(byte @Nullable [] value) {
      if (value == null) {
        return null;
      }
      MessageRow row = CODEC.decode(value);
      return new Summary(
          row.target,
          row.isRequest,
          row.position,
          row.contentIndex,
          row.contentLength,
          row.content.length == 0);
    }

    /** Returns the approximate size in storage, without shared content. */
    int countOwnBytes() {
      return MessageTable.MESSAGE_OVERHEAD_BYTES + (hasContentKey ? 0 : contentLength);
    }
  }

  static byte[] encodeKey(TurnInput.MessageId id) {
    return encodeKey(StorageKeys.MESSAGE, id, id.index());
  }

  static byte[] encodeKey(byte prefix, TurnInput.MessageId id, int index) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES + Integer.BYTES)
        .put(prefix)
        .putLong(id.sourceId())
        .putLong(id.batchNumber())
        .putInt(index)
        .array();
  }

  static TurnInput.MessageId decodeKey(byte[] key) {
    ByteBuffer id = ByteBuffer.wrap(key).position(1);
    return new TurnInput.MessageId(id.getLong(), id.getLong(), id.getInt());
  }

  static byte[] encodeQueueKey(String target, boolean isRequest, long position) {
    return StorageKeys.encodeNumberedKey(
        StorageKeys.QUEUE, target, isRequest ? position | Long.MIN_VALUE : position);
  }

  static long decodePosition(byte[] queueKey) {
    return StorageKeys.decodeNumberedKeyNumber(queueKey) & Long.MAX_VALUE;
  }

  static boolean isRequestKey(byte[] queueKey) {
    return StorageKeys.decodeNumberedKeyNumber(queueKey) < 0;
  }
}
