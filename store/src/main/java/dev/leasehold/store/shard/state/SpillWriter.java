package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.group.StorageWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Writes and deletes the rows of {@link StoredMessages}. It belongs to the checkpoints' thread. */
final class SpillWriter {
  /** For each source, a batch number that none of its rows exceeds. */
  private final Long2LongOpenHashMap lastBatchNumbers;

  /** The changes of reference counts in this checkpoint, by the ID of a send's first message. */
  private Map<TurnInput.MessageId, SharedContent> sharedContents = new HashMap<>();

  private long count;
  private long byteCount;

  record Totals(long count, long byteCount) {}

  private static final class SharedContent {
    final int length;
    int addedReferenceCount;

    SharedContent(int length) {
      this.length = length;
    }
  }

  SpillWriter(Totals totals, Long2LongOpenHashMap lastBatchNumbers) {
    this.lastBatchNumbers = lastBatchNumbers;
    count = totals.count();
    byteCount = totals.byteCount();
  }

  /**
   * Deletes rows that earlier checkpoints have written, and writes those messages of {@code
   * batches} that the checkpoint {@code generation} contains.
   */
  void writeChanges(
      StorageWriter writer,
      Map<TurnInput.MessageId, MessageRow.Summary> deletions,
      Collection<MessageBatch> batches,
      int generation) {
    deletions.forEach(
        (id, row) -> {
          writer.delete(MessageRow.encodeKey(id));
          writer.delete(MessageRow.encodeQueueKey(row.target(), row.isRequest(), row.position()));
          countRow(id, row, -1);
        });
    if (count == 0) {
      lastBatchNumbers.clear();
    }
    batches.forEach(batch -> writeBatch(writer, batch, generation));
    writeReferenceCounts(writer);
  }

  private void writeBatch(StorageWriter writer, MessageBatch batch, int generation) {
    lastBatchNumbers.mergeLong(batch.sourceId, batch.batchNumber, Math::max);
    for (int index = 0; index < batch.size; index++) {
      if (!batch.isInCheckpoint(index, generation)) {
        continue;
      }
      TurnInput.MessageId id = batch.getId(index);
      MessageRow.Summary row = MessageRow.Summary.summarizeMessage(batch, index);
      byte[] key = MessageRow.encodeKey(id);
      writer.put(
          key,
          MessageRow.CODEC.encode(
              new MessageRow(
                  row.target(),
                  row.isRequest(),
                  row.position(),
                  row.contentIndex(),
                  row.contentLength(),
                  row.hasContentKey() ? StorageKeys.EMPTY : batch.copyContent(index))));
      writer.put(MessageRow.encodeQueueKey(row.target(), row.isRequest(), row.position()), key);
      if (countRow(id, row, 1) == 1) {
        writer.put(
            MessageRow.encodeKey(StorageKeys.CONTENT, id, row.contentIndex()),
            batch.copyContent(index));
      }
    }
  }

  Totals getTotals() {
    return new Totals(count, byteCount);
  }

  Long2LongOpenHashMap copyLastBatchNumbers() {
    return lastBatchNumbers.clone();
  }

  /**
   * Returns the pending change of the reference count of the row's content key, or 0 without one.
   */
  private int countRow(TurnInput.MessageId id, MessageRow.Summary row, int difference) {
    count += difference;
    byteCount += (long) difference * row.countOwnBytes();
    if (!row.hasContentKey()) {
      return 0;
    }
    SharedContent content =
        sharedContents.computeIfAbsent(
            new TurnInput.MessageId(id.sourceId(), id.batchNumber(), row.contentIndex()),
            _ -> new SharedContent(row.contentLength()));
    content.addedReferenceCount += difference;
    return content.addedReferenceCount;
  }

  private void writeReferenceCounts(StorageWriter writer) {
    sharedContents.forEach(
        (id, content) -> {
          byte[] key = MessageRow.encodeKey(StorageKeys.REFERENCE_COUNT, id, id.index());
          byte[] value = writer.get(key);
          int previousCount = value == null ? 0 : ByteBuffer.wrap(value).getInt();
          int referenceCount = previousCount + content.addedReferenceCount;
          byteCount +=
              (long) content.length
                  * (Integer.signum(referenceCount) - Integer.signum(previousCount));
          if (referenceCount == 0) {
            writer.delete(key);
            writer.delete(MessageRow.encodeKey(StorageKeys.CONTENT, id, id.index()));
          } else {
            writer.put(key, ByteBuffer.allocate(Integer.BYTES).putInt(referenceCount).array());
          }
        });
    sharedContents = new HashMap<>();
  }
}
