package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.TurnInput;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** The unconsumed messages that {@link MessageTable} has moved out of memory. */
public final class StoredMessages {
  private final OverlayTable table;
  private long count;
  private long byteCount;

  record Totals(long count, long byteCount) {}

  /** A message that was read from storage. */
  public record Message(TurnInput.MessageId id, String target, byte[] content) {}

  private record Row(
      String target, boolean isRequest, long position, int contentIndex, int contentLength) {
    static final Codec<Row> CODEC = Codec.of(Row.class);
  }

  StoredMessages(OverlayTable table, Totals totals) {
    this.table = table;
    count = totals.count();
    byteCount = totals.byteCount();
  }

  public long getByteCount() {
    return byteCount;
  }

  Totals getTotals() {
    return new Totals(count, byteCount);
  }

  void addMessage(MessageBatch batch, int index) {
    TurnInput.MessageId id = batch.getId(index);
    Row row =
        new Row(
            batch.getObjectId(index),
            batch.isRequest(index),
            batch.getPosition(index),
            batch.getContentIndex(index),
            batch.getContentLength(index));
    byte[] key = encodeKey(StorageKeys.MESSAGE, id, id.index());
    table.put(key, Row.CODEC.encode(row));
    table.put(encodeQueueKey(row.target(), row.isRequest(), row.position()), key);
    if (changeReferenceCount(id, row, 1) == 1) {
      table.put(encodeKey(StorageKeys.CONTENT, id, row.contentIndex()), batch.copyContent(index));
      byteCount += row.contentLength();
    }
  }

  /** Returns false, and changes nothing, unless {@code id} is a message to {@code target}. */
  boolean removeMessage(TurnInput.MessageId id, String target) {
    byte[] key = encodeKey(StorageKeys.MESSAGE, id, id.index());
    byte[] value = count == 0 ? StorageKeys.EMPTY : table.get(key);
    Row row = value.length == 0 ? null : Row.CODEC.decode(value);
    if (row == null || !row.target().equals(target)) {
      return false;
    }
    table.delete(key);
    table.delete(encodeQueueKey(target, row.isRequest(), row.position()));
    if (changeReferenceCount(id, row, -1) == 0) {
      table.delete(encodeKey(StorageKeys.CONTENT, id, row.contentIndex()));
      byteCount -= row.contentLength();
    }
    return true;
  }

  public int readContentLength(TurnInput.MessageId id) {
    return readRow(id).contentLength();
  }

  /** Reads a message that is stored. */
  public Message readMessage(TurnInput.MessageId id) {
    Row row = readRow(id);
    byte[] content = table.get(encodeKey(StorageKeys.CONTENT, id, row.contentIndex()));
    return new Message(id, row.target(), content);
  }

  /**
   * Visits the positions and IDs of the requests or continuations of {@code target} in order, until
   * {@code visitor} returns false.
   */
  public void scanQueue(
      String target,
      boolean isRequest,
      long fromPosition,
      BiPredicate<Long, TurnInput.MessageId> visitor) {
    table.scan(
        encodeQueueKey(target, isRequest, fromPosition),
        encodeQueueKey(target, isRequest, Long.MAX_VALUE),
        (key, value) -> {
          ByteBuffer id = ByteBuffer.wrap(value).position(1);
          return visitor.test(
              StorageKeys.decodeNumberedKeyNumber(key) & Long.MAX_VALUE,
              new TurnInput.MessageId(id.getLong(), id.getLong(), id.getInt()));
        });
  }

  /** Lists the objects that have stored messages, with one seek for each. */
  public List<String> listTargets() {
    List<String> targets = new ArrayList<>();
    byte[] fromKey = StorageKeys.getFirstKey(StorageKeys.QUEUE);
    while (count > 0) {
      int previousSize = targets.size();
      table.scan(
          fromKey,
          StorageKeys.getEndKey(StorageKeys.QUEUE),
          (key, _) -> {
            targets.add(StorageKeys.decodeNumberedKeyId(key));
            return false;
          });
      if (targets.size() == previousSize) {
        break;
      }
      fromKey = encodeQueueKey(targets.getLast(), true, Long.MAX_VALUE);
    }
    return targets;
  }

  private Row readRow(TurnInput.MessageId id) {
    return Row.CODEC.decode(table.get(encodeKey(StorageKeys.MESSAGE, id, id.index())));
  }

  private int changeReferenceCount(TurnInput.MessageId id, Row row, int difference) {
    count += difference;
    byteCount += (long) difference * MessageTable.MESSAGE_OVERHEAD_BYTES;
    byte[] key = encodeKey(StorageKeys.REFERENCE_COUNT, id, row.contentIndex());
    byte[] value = table.get(key);
    int referenceCount = difference + (value.length == 0 ? 0 : ByteBuffer.wrap(value).getInt());
    table.put(
        key,
        referenceCount == 0
            ? StorageKeys.EMPTY
            : ByteBuffer.allocate(Integer.BYTES).putInt(referenceCount).array());
    return referenceCount;
  }

  private static byte[] encodeQueueKey(String target, boolean isRequest, long position) {
    return StorageKeys.encodeNumberedKey(
        StorageKeys.QUEUE, target, isRequest ? position | Long.MIN_VALUE : position);
  }

  private static byte[] encodeKey(byte prefix, TurnInput.MessageId id, int index) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES + Integer.BYTES)
        .put(prefix)
        .putLong(id.sourceId())
        .putLong(id.batchNumber())
        .putInt(index)
        .array();
  }
}
