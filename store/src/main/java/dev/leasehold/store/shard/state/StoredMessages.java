package dev.leasehold.store.shard.state;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.group.StorageView;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The unconsumed messages that {@link MessageTable} has evicted. Checkpoints write and delete their
 * rows, and other threads read them. A row never changes, so the sequencer only checks that it was
 * not consumed since it was read.
 */
public final class StoredMessages {
  /** The heap that an element of {@link #consumed} takes. */
  private static final int CONSUMED_ENTRY_BYTES = 160;

  private final SharedView storage;
  private final Object2IntOpenHashMap<String> requestCounts = new Object2IntOpenHashMap<>();
  private final Object2IntOpenHashMap<String> continuationCounts = new Object2IntOpenHashMap<>();

  /**
   * The rows to delete: of the latest complete checkpoint, of each incomplete one, and of the next.
   */
  private final List<Deletions> consumed =
      new ArrayList<>(List.of(new Deletions(), new Deletions()));

  private volatile Extent extent;
  private long count;
  private long endPosition;
  private long savedBytes;

  /** A message that was read from storage. */
  public record Message(TurnInput.MessageId id, String target, byte[] content) {}

  /** An element of an object's queue of requests, or of continuations. */
  public record QueueEntry(long position, TurnInput.MessageId id, int contentLength) {}

  /**
   * The batches that the latest complete checkpoint, numbered {@code generation}, may have rows of.
   */
  private record Extent(int generation, Long2LongOpenHashMap lastBatchNumbers) {
    boolean mayContain(long sourceId, long batchNumber) {
      return batchNumber <= lastBatchNumbers.getOrDefault(sourceId, Long.MIN_VALUE);
    }
  }

  private static final class Deletions {
    final Map<TurnInput.MessageId, MessageRow.Summary> rows =
        new Object2ObjectLinkedOpenHashMap<>();
    long storedBytes;
  }

  StoredMessages(SharedView storage, SpillWriter.Totals totals) {
    this.storage = storage;
    savedBytes = totals.byteCount();
    Long2LongOpenHashMap lastBatchNumbers = new Long2LongOpenHashMap();
    if (totals.count() > 0) {
      storage
          .getView()
          .scan(
              StorageKeys.getFirstKey(StorageKeys.QUEUE),
              StorageKeys.getEndKey(StorageKeys.QUEUE),
              (key, value) -> {
                countMessage(
                    StorageKeys.decodeNumberedKeyId(key),
                    MessageRow.isRequestKey(key),
                    MessageRow.decodePosition(key));
                TurnInput.MessageId id = MessageRow.decodeKey(value);
                lastBatchNumbers.mergeLong(id.sourceId(), id.batchNumber(), Math::max);
                return true;
              });
    }
    extent = new Extent(0, lastBatchNumbers);
  }

  SpillWriter createWriter() {
    return new SpillWriter(
        new SpillWriter.Totals(count, savedBytes), extent.lastBatchNumbers().clone());
  }

  long getCount() {
    return count;
  }

  /** Returns the size in storage. Shared content counts until a checkpoint has deleted it. */
  public long getByteCount() {
    return count == 0
        ? 0
        : Math.max(0, savedBytes - sumPendingDeletions(deletions -> deletions.storedBytes));
  }

  /** Returns the memory that completed checkpoints would free. */
  long getUnsavedBytes() {
    return CONSUMED_ENTRY_BYTES * sumPendingDeletions(deletions -> deletions.rows.size());
  }

  /** Returns a position above those of all stored messages, and not above that of any in memory. */
  public long getEndPosition() {
    return endPosition;
  }

  /** Lists the objects that have stored requests, or stored continuations. */
  public List<String> listTargets(boolean isRequest) {
    return List.copyOf(getCounts(isRequest).keySet());
  }

  /** Returns the number of the latest complete checkpoint. Callable from any thread. */
  public int getGeneration() {
    return extent.generation();
  }

  /**
   * Returns whether {@link #isConsumed} applies to what was read after {@link #getGeneration}
   * returned {@code generation}.
   */
  public boolean canValidateReads(int generation) {
    return generation >= getGeneration() - 1;
  }

  /**
   * Returns whether a message whose row was read has been consumed. See {@link #canValidateReads}.
   */
  public boolean isConsumed(TurnInput.MessageId id) {
    for (Deletions deletions : consumed) {
      if (deletions.rows.containsKey(id)) {
        return true;
      }
    }
    return false;
  }

  /** Takes over a message whose row a complete checkpoint has written. */
  void addMessage(MessageBatch batch, int index) {
    countMessage(batch.getObjectId(index), batch.isRequest(index), batch.getPosition(index));
  }

  /** Makes the next checkpoint delete a row that an earlier one has written, or is writing. */
  void deleteRow(TurnInput.MessageId id, MessageRow.Summary row) {
    consumed.getLast().rows.put(id, row);
    consumed.getLast().storedBytes += row.countOwnBytes();
  }

  /**
   * Reads the rows of the stored messages that {@code records} consume. Callable from any thread.
   */
  void readInputsAhead(RecordBatch records) {
    Extent current = extent;
    records.storedGeneration = current.generation();
    for (int index = 0; index < records.size && !current.lastBatchNumbers().isEmpty(); index++) {
      if (records.consumesMessage(index)
          && current.mayContain(records.getInputSource(index), records.getInputNumber(index))) {
        SharedView.Value value = storage.readAhead(MessageRow.encodeKey(records.getInputId(index)));
        if (records.storedInputs == null) {
          records.storedInputs = new MessageRow.Summary[records.size];
        }
        records.storedInputs[index] =
            value == null ? null : MessageRow.Summary.decodeRow(value.bytes());
      }
    }
  }

  /**
   * Returns false, and changes nothing, unless {@code id}, the input of record {@code index}, is a
   * message to {@code target}.
   */
  boolean removeMessage(TurnInput.MessageId id, String target, RecordBatch records, int index) {
    if (count == 0 || !extent.mayContain(id.sourceId(), id.batchNumber()) || isConsumed(id)) {
      return false;
    }
    MessageRow.Summary row =
        records.storedInputs != null && canValidateReads(records.storedGeneration)
            ? records.storedInputs[index]
            : null;
    if (row == null) {
      // The record is invalid, or has waited for two checkpoints.
      row = MessageRow.Summary.decodeRow(storage.getView().get(MessageRow.encodeKey(id)));
    }
    if (row == null || !row.target().equals(target)) {
      return false;
    }
    removeRow(id, row);
    return true;
  }

  /** Removes an unconsumed message that {@link #scanQueue} has found. */
  void removeMessage(TurnInput.MessageId id) {
    removeRow(
        id,
        requireNonNull(
            MessageRow.Summary.decodeRow(storage.getView().get(MessageRow.encodeKey(id)))));
  }

  private void removeRow(TurnInput.MessageId id, MessageRow.Summary row) {
    deleteRow(id, row);
    count--;
    if (getCounts(row.isRequest()).addTo(row.target(), -1) == 1) {
      getCounts(row.isRequest()).removeInt(row.target());
    }
  }

  /**
   * Returns null if the message has been consumed and deleted. Callable from any thread.
   *
   * @throws UncheckedIOException if the replica has closed or failed
   */
  public @Nullable Message readMessage(TurnInput.MessageId id) {
    byte[] value = readValue(MessageRow.encodeKey(id));
    if (value == null) {
      return null;
    }
    MessageRow row = MessageRow.CODEC.decode(value);
    byte[] content = readContent(id, row, this::readValue);
    return content == null ? null : new Message(id, row.target(), content);
  }

  /**
   * Visits the requests or continuations of {@code target} from {@code fromPosition} to before
   * {@code toPosition}, until {@code visitor} returns false. Some may be consumed. Callable from
   * any thread.
   */
  public static void scanQueue(
      StorageView view,
      String target,
      boolean isRequest,
      long fromPosition,
      long toPosition,
      Predicate<QueueEntry> visitor) {
    view.scan(
        MessageRow.encodeQueueKey(target, isRequest, fromPosition),
        MessageRow.encodeQueueKey(target, isRequest, toPosition),
        (key, value) ->
            visitor.test(
                new QueueEntry(
                    MessageRow.decodePosition(key),
                    MessageRow.decodeKey(value),
                    MessageRow.CODEC.decode(requireNonNull(view.get(value))).contentLength())));
  }

  /** Requires an {@code id} that {@link #scanQueue} has found in {@code view}. */
  public static boolean isResponse(StorageView view, TurnInput.MessageId id) {
    MessageRow row = MessageRow.CODEC.decode(requireNonNull(view.get(MessageRow.encodeKey(id))));
    byte[] content = readContent(id, row, view::get);
    return content != null && MessageBatch.isResponse(new ByteReader(content));
  }

  private static byte @Nullable [] readContent(
      TurnInput.MessageId id, MessageRow row, Function<byte[], byte @Nullable []> valueReader) {
    return row.content().length > 0
        ? row.content()
        : valueReader.apply(MessageRow.encodeKey(StorageKeys.CONTENT, id, row.contentIndex()));
  }

  /** Returns the rows that the new checkpoint deletes. */
  Map<TurnInput.MessageId, MessageRow.Summary> captureDeletions() {
    Deletions captured = consumed.getLast();
    consumed.add(new Deletions());
    return captured.rows;
  }

  /** The shared view must already be that of the oldest incomplete checkpoint. */
  void completeCheckpoint(long byteCount, Long2LongOpenHashMap lastBatchNumbers) {
    consumed.removeFirst();
    savedBytes = byteCount;
    extent = new Extent(getGeneration() + 1, lastBatchNumbers);
  }

  private long sumPendingDeletions(ToLongFunction<Deletions> measure) {
    long sum = 0;
    for (int index = 1; index < consumed.size(); index++) {
      sum += measure.applyAsLong(consumed.get(index));
    }
    return sum;
  }

  private byte @Nullable [] readValue(byte[] key) {
    SharedView.Value value = storage.readAhead(key);
    if (value == null) {
      throw new UncheckedIOException(
          new IOException("The replica's storage is closed or has failed"));
    }
    return value.bytes();
  }

  private void countMessage(String target, boolean isRequest, long position) {
    getCounts(isRequest).addTo(target, 1);
    count++;
    endPosition = Math.max(endPosition, position + 1);
  }

  private Object2IntOpenHashMap<String> getCounts(boolean isRequest) {
    return isRequest ? requestCounts : continuationCounts;
  }
}
